package dev.weft.tensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs a class in a process of its own, for what is settled once in each. */
public final class FreshJvm {
    private FreshJvm() {}

    /**
     * Returns all that it printed.
     *
     * @param settings flags for the JVM, which are ignored where they do not apply, and variables of the environment
     */
    public static String run(List<String> settings, Class<?> main, String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+IgnoreUnrecognizedVMOptions",
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"));
        for (String setting : settings) {
            if (setting.startsWith("-")) {
                builder.command().add(setting);
            } else {
                String[] parts = setting.split("=", 2);
                builder.environment().put(parts[0], parts[1]);
            }
        }
        builder.command().add(main.getName());
        builder.command().addAll(List.of(arguments));
        return new String(
                builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }
}
