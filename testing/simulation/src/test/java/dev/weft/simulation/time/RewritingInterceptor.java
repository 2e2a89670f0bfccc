package dev.weft.simulation.time;

import dev.weft.knownbugs.ExpectedFailure;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs a test's methods in a class loader that gives them the rewritten cluster, store and training. */
final class RewritingInterceptor implements InvocationInterceptor {
    private static final Map<InSimulatedTime, ClassLoader> LOADERS = new ConcurrentHashMap<>();

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        invocation.skip();
        Invocation<Void> rewritten = () -> {
            runRewritten(call);
            return null;
        };
        // The method's own interceptors have been skipped with it.
        if (call.getExecutable().isAnnotationPresent(KnownBug.class)) {
            new ExpectedFailure().interceptTestMethod(rewritten, call, context);
        } else {
            rewritten.proceed();
        }
    }

    private static void runRewritten(ReflectiveInvocationContext<Method> call) throws Throwable {
        ClassLoader loader = LOADERS.computeIfAbsent(
                call.getTargetClass().getAnnotation(InSimulatedTime.class), RewritingLoader::new);
        var constructor = loader.loadClass(call.getTargetClass().getName()).getDeclaredConstructor();
        Method method = constructor
                .getDeclaringClass()
                .getDeclaredMethod(call.getExecutable().getName());
        constructor.setAccessible(true);
        method.setAccessible(true);
        try {
            method.invoke(constructor.newInstance());
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private static final class RewritingLoader extends ClassLoader {
        private static final List<String> REWRITTEN =
                List.of("dev.weft.cluster.", "dev.weft.store.", "dev.weft.executor.", "dev.weft.training.");

        private final Rewriter rewriter;

        RewritingLoader(InSimulatedTime options) {
            super(RewritingInterceptor.class.getClassLoader());
            rewriter = new Rewriter(
                    getParent(),
                    Stream.concat(Stream.of(Jdk.class), Stream.of(options.standIns()))
                            .map(type -> bytesOf(type.getName()))
                            .toList());
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            // The simulation's own classes are loaded anew, unchanged, so that they link to the rewritten ones.
            boolean ours = name.startsWith("dev.weft.simulation.");
            if (!ours && REWRITTEN.stream().noneMatch(name::startsWith)) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            byte[] bytes = ours ? bytesOf(name) : rewriter.rewrite(bytesOf(name));
            return defineClass(name, bytes, 0, bytes.length);
        }

        private byte[] bytesOf(String name) {
            try (InputStream in = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
                if (in == null) {
                    throw new NoClassDefFoundError(name);
                }
                return in.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
