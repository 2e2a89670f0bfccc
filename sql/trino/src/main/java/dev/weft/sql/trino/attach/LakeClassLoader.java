package dev.weft.sql.trino.attach;

import io.trino.server.PluginClassLoader;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Loads the connectors for attached catalogs from {@code lib/lake}. On the class path, even their jars' indexes would cost
 * every node some heap; here they are opened on first use. Unlike Trino's own loaders it prefers the node's classes, so no library is loaded twice.
 */
public final class LakeClassLoader extends PluginClassLoader {
    private static final ClassLoader NODE = LakeClassLoader.class.getClassLoader();

    public LakeClassLoader() {
        super("lake", jars(), NODE, List.of(), List.of());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        try {
            return NODE.loadClass(name);
        } catch (ClassNotFoundException _) {
            return super.loadClass(name, resolve);
        }
    }

    @Override
    public URL getResource(String name) {
        URL own = findResource(name);
        return own != null ? own : NODE.getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        List<URL> found = Collections.list(findResources(name));
        found.addAll(Collections.list(NODE.getResources(name)));
        return Collections.enumeration(found);
    }

    private static List<URL> jars() {
        Path folder = Path.of(Objects.requireNonNullElse(System.getenv("WEFT_HOME"), "."), "lib", "lake");
        try (Stream<Path> files = Files.list(folder)) {
            List<URL> jars = new ArrayList<>();
            for (Path jar : files.sorted().toList()) {
                jars.add(jar.toUri().toURL());
            }
            return jars;
        } catch (IOException _) {
            // A node can do without the connectors' jars until somebody attaches a catalog.
            return List.of();
        }
    }
}
