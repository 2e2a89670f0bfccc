package dev.weft.bench.results;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.cluster.base.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One file of {@code journal/runs}. */
record RecordedRun(String file, JsonNode figures) {
    /** Reads the runs in a folder, oldest first. A file's name begins with the time at which its run ended. */
    static List<RecordedRun> allIn(Path folder) throws IOException {
        List<RecordedRun> runs = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".json"))
                    .sorted()
                    .toList()) {
                runs.add(new RecordedRun(file.getFileName().toString(), Json.MAPPER.readTree(file.toFile())));
            }
        }
        return runs;
    }

    String text(String name) {
        return figures.path(name).asText("");
    }

    double number(String name) {
        return figures.path(name).asDouble();
    }

    boolean has(String name) {
        return figures.hasNonNull(name);
    }

    /** Whether it trained one of the sizes of the main job. */
    boolean isMainJob() {
        return has("workers") && has("steady_iteration_seconds");
    }

    /** The command's options that change the job, without those that only say where and for how long it ran. */
    String variant() {
        return text("command")
                .replaceAll("^weft bench \\S+| --(server|seed|peak|precision|seconds|iterations) \\S+", "")
                .strip();
    }

    /** Whether it may be compared with other runs: the main job as it is defined, without faults, for at least four minutes. */
    boolean isHeadline() {
        return isMainJob() && variant().isEmpty() && !has("faults") && number("seconds") >= 240;
    }

    /** The rate over the whole statement. */
    double samplesPerSecond() {
        return number("samples_per_second_whole");
    }

    /** The workers' machines in a few words, such as "100 machines of one core". */
    String cluster() {
        return text("machines").replaceAll(" and \\d+ GiB.*|virtual |AMD EPYC ", "");
    }
}
