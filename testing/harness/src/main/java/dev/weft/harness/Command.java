package dev.weft.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A program that has run to its end. */
public record Command(List<String> words, int exitCode, String out, String err) {
    private static final Duration LIMIT = Duration.ofMinutes(15);

    public static Command run(String... words) {
        return run(List.of(words), Map.of());
    }

    public static Command run(List<String> words, Map<String, String> environment) {
        try {
            Path out = Files.createTempFile("weft-", ".out");
            Path err = Files.createTempFile("weft-", ".err");
            try {
                var builder =
                        new ProcessBuilder(words).redirectOutput(out.toFile()).redirectError(err.toFile());
                builder.environment().putAll(environment);
                int exitCode = finish(builder.start(), words);
                return new Command(words, exitCode, Files.readString(out), Files.readString(err));
            } finally {
                Files.delete(out);
                Files.delete(err);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int finish(Process process, List<String> words) throws IOException {
        try {
            process.getOutputStream().close();
            if (!process.waitFor(LIMIT)) {
                throw new IllegalStateException("Still running after " + LIMIT + ": " + words);
            }
            return process.exitValue();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while running " + words, e);
        } finally {
            process.destroyForcibly();
        }
    }

    /** Standard error without the progress bar, which a command prints only if it happens to take a while. */
    public String messages() {
        return err.replaceAll("(?m)^\\[[#.]+] .*\n", "");
    }

    public Command orThrow() {
        if (exitCode != 0) {
            throw new IllegalStateException(
                    "%s exited with %d:%n%s%s".formatted(String.join(" ", words), exitCode, out, err));
        }
        return this;
    }
}
