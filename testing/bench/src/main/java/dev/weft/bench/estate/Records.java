package dev.weft.bench.estate;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/** A run's raw records, in files of tab-separated lines. Each is written at once, so that a run that is cut short leaves them. */
final class Records {
    private final Path folder;

    /** @param parent in which each run gets a folder of its own */
    Records(Path parent) {
        folder = parent.resolve(
                Instant.now().truncatedTo(ChronoUnit.SECONDS).toString().replaceAll("[-:Z]", ""));
    }

    /** @param nanos by {@link System#nanoTime} */
    static Instant time(long nanos) {
        return Instant.now().minusNanos(System.nanoTime() - nanos).truncatedTo(ChronoUnit.MILLIS);
    }

    Path folder() {
        return folder;
    }

    synchronized void add(String name, List<String> columns, List<? extends List<?>> rows) {
        Path file = folder.resolve(name + ".tsv");
        try {
            Files.createDirectories(folder);
            Stream<List<?>> lines =
                    Stream.concat(Files.exists(file) ? Stream.empty() : Stream.of(columns), rows.stream());
            Files.write(file, lines.map(Records::line).toList(), CREATE, APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String line(List<?> values) {
        return values.stream()
                .map(value -> value instanceof Double number ? (Object) number.floatValue() : value)
                .map(value -> String.valueOf(value).replaceAll("\\s", " "))
                .collect(joining("\t"));
    }
}
