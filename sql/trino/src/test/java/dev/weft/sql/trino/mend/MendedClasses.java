package dev.weft.sql.trino.mend;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;

/** Loads the classes of some packages as a node does, with their mends. */
final class MendedClasses extends ClassLoader {
    private final MendingAgent agent = new MendingAgent();
    private final List<String> packages;

    MendedClasses(String... packages) {
        this.packages = List.of(packages);
    }

    /** Runs a task on a mended engine. Its result must be of the JDK's own classes. */
    static Object call(Class<? extends Callable<?>> task) throws Exception {
        Constructor<?> making = new MendedClasses("io.trino.", "dev.weft.")
                .loadClass(task.getName())
                .getDeclaredConstructor();
        making.setAccessible(true);
        return ((Callable<?>) making.newInstance()).call();
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (packages.stream().noneMatch(name::startsWith)) {
            return super.loadClass(name, resolve);
        }
        if (findLoadedClass(name) instanceof Class<?> loaded) {
            return loaded;
        }
        String path = name.replace('.', '/');
        try (InputStream file = getResourceAsStream(path + ".class")) {
            if (file == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] plain = file.readAllBytes();
            byte[] code = Objects.requireNonNullElse(agent.transform(this, path, null, null, plain), plain);
            return defineClass(name, code, 0, code.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }
}
