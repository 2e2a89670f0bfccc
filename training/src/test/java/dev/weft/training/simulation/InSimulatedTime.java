package dev.weft.training.simulation;

import dev.weft.training.simulation.time.Jdk;
import dev.weft.training.simulation.time.Rewriter;
import dev.weft.training.simulation.world.Plant;
import dev.weft.training.simulation.world.Taps;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs a test's methods in a class loader that gives them the rewritten cluster, store and training. */
final class InSimulatedTime implements InvocationInterceptor {
    private static final ClassLoader LOADER = new RewritingLoader();

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        invocation.skip();
        var constructor = LOADER.loadClass(call.getTargetClass().getName()).getDeclaredConstructor();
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

        RewritingLoader() {
            super(InSimulatedTime.class.getClassLoader());
            rewriter = new Rewriter(
                    getParent(),
                    Stream.of(Jdk.class, Taps.class, Plant.class)
                            .map(type -> bytesOf(type.getName()))
                            .toList());
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (REWRITTEN.stream().noneMatch(name::startsWith)) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            boolean ours = name.startsWith(InSimulatedTime.class.getPackageName());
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
