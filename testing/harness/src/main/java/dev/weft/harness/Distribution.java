package dev.weft.harness;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The built Weft under test: the one at WEFT_HOME, or else that of the enclosing source tree, brought up to date. */
public final class Distribution {
    private static Path home;

    private Distribution() {}

    /** Runs {@code bin/weft} with these arguments. */
    public static Command weft(String... arguments) {
        return weft(List.of(arguments), Map.of());
    }

    public static Command weft(List<String> arguments, Map<String, String> environment) {
        return run(launcher(), arguments, environment);
    }

    static Command run(Path launcher, List<String> arguments, Map<String, String> environment) {
        return Command.run(
                Stream.concat(Stream.of(launcher.toString()), arguments.stream())
                        .toList(),
                environment);
    }

    public static synchronized Path launcher() {
        if (home == null) {
            String given = System.getenv("WEFT_HOME");
            home = Path.of(given != null ? given : build());
        }
        return home.resolve("bin/weft");
    }

    public static Path sourceRoot() {
        for (Path folder = Path.of("").toAbsolutePath(); folder != null; folder = folder.getParent()) {
            if (Files.isRegularFile(folder.resolve("weft"))) {
                return folder;
            }
        }
        throw new IllegalStateException("Not inside Weft's source tree");
    }

    private static String build() {
        return Command.run(sourceRoot().resolve("weft").toString(), "build")
                .orThrow()
                .out()
                .strip();
    }
}
