package dev.weft.bench.everyday;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What Linux counts as read by some nodes, from files and from each other. Elsewhere it is 0. */
final class BytesRead {
    /** These threads read megabytes a second whatever is asked. Linux cuts their names short. */
    private static final Pattern BACKGROUND = Pattern.compile("scrubbe|monitor");

    private final List<File> processes;
    private final List<File> background;

    BytesRead(Stream<ProcessHandle> nodes) {
        processes = nodes.map(node -> new File("/proc/" + node.pid())).toList();
        background = processes.stream()
                .flatMap(process -> Stream.ofNullable(new File(process, "task").listFiles()))
                .flatMap(Stream::of)
                .filter(thread -> lines(thread, "comm").anyMatch(BACKGROUND.asPredicate()))
                .toList();
    }

    long soFar() {
        return by(processes) - by(background);
    }

    private static long by(List<File> readers) {
        return readers.stream()
                .flatMap(reader -> lines(reader, "io"))
                .filter(line -> line.startsWith("rchar: "))
                .mapToLong(line -> Long.parseLong(line.substring("rchar: ".length())))
                .sum();
    }

    private static Stream<String> lines(File folder, String name) {
        try {
            return Files.readAllLines(folder.toPath().resolve(name)).stream();
        } catch (IOException _) {
            // The thread has ended.
            return Stream.empty();
        }
    }
}
