package dev.weft.bench.results;

import dev.weft.cluster.base.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The options by which a benchmark records its run, as one JSON file of the kind that {@code journal/runs} holds. */
public final class ResultFile {
    @CommandLine.Option(
            names = "--results",
            description = "Write the run to a new JSON file in this folder, such as journal/runs.")
    Path folder;

    @CommandLine.Option(
            names = "--commit",
            description = "The commit that the cluster runs (default: that of this program).")
    String commit;

    @CommandLine.Option(
            names = "--machines",
            description = "What the cluster runs on (default: this machine's processor).")
    String machines;

    @CommandLine.Option(names = "--note", description = "What else a reader must know about the run.")
    String note;

    @CommandLine.Option(names = "--faults", description = "What was done to the cluster from outside, during the run.")
    String faults;

    /** Writes the figures behind the facts that every run has, unless no folder was named. */
    public void write(String workload, CommandLine command, Map<String, Object> figures) {
        if (folder == null) {
            return;
        }
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        Map<String, Object> run = new LinkedHashMap<>();
        run.put("workload", workload);
        run.put("commit", commit != null ? commit : ownCommit());
        run.put("command", commandOf(command));
        run.put("ended_at", now.toString());
        run.put("machines", machines != null ? machines : processor());
        if (note != null) {
            run.put("note", note);
        }
        if (faults != null) {
            run.put("faults", faults);
        }
        run.putAll(figures);
        String name = "%s-%s-%s.json".formatted(now.toString().replaceAll("[-:Z]", ""), workload, run.get("commit"));
        try {
            Files.createDirectories(folder);
            Files.writeString(
                    folder.resolve(name),
                    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(run) + "\n",
                    StandardOpenOption.CREATE_NEW);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        System.out.println("recorded in " + folder.resolve(name));
    }

    /** Leaves out the options that only say where the cluster was and how the run is recorded. */
    private static String commandOf(CommandLine command) {
        StringJoiner text = new StringJoiner(" ").add("weft bench");
        Iterator<String> words =
                command.getParent().getParseResult().originalArgs().iterator();
        while (words.hasNext()) {
            String word = words.next();
            String option = word.split("=", 2)[0];
            if (!Set.of("--results", "--commit", "--machines", "--note", "--faults", "--server", "--trace")
                    .contains(option)) {
                text.add(word.matches("[\\w.,=-]+") ? word : '"' + word + '"');
                continue;
            }
            if (word.equals(option)) {
                words.next();
            }
            if (option.equals("--server")) {
                text.add("--server URL");
            }
        }
        return text.toString();
    }

    /** The build leaves it beside the launcher. */
    private static String ownCommit() {
        try {
            return Files.readString(Path.of(System.getenv().getOrDefault("WEFT_HOME", "."), "COMMIT"))
                    .strip();
        } catch (IOException _) {
            return "unknown";
        }
    }

    private static String processor() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            String model = lines.filter(line -> line.startsWith("model name"))
                    .findFirst()
                    .orElse(": unknown");
            return "one machine, " + model.split(":", 2)[1].strip();
        } catch (IOException _) {
            return "one machine";
        }
    }
}
