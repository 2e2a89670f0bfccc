package dev.weft.bench;

import static java.util.stream.Collectors.joining;

import dev.weft.bench.workload.Python;
import dev.weft.bench.workload.Resources;
import dev.weft.bench.workload.Workload;
import dev.weft.harness.Command;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Another system that trains the same network on the same cores. Only its steady iterations are timed. */
enum Peer {
    DDP("PyTorch DDP"),
    DDP_BFLOAT16("PyTorch DDP in bfloat16"),
    ZERO3("PyTorch ZeRO-3"),
    PIPELINE("PyTorch pipeline"),
    MLLIB("Spark MLlib");

    /** The peer lacks something that must be installed, or has failed. */
    static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        Failure(String message) {
            super(message);
        }
    }

    final String title;

    Peer(String title) {
        this.title = title;
    }

    /** The peer that runs in this one's place on a processor with these flags. PyTorch would emulate bfloat16, at many minutes a run. */
    Peer on(String flags) {
        return this == DDP_BFLOAT16 && !flags.contains("bf16") ? DDP : this;
    }

    /** Returns the peer's report, which begins with its samples a second. */
    String run(List<Integer> cores, List<Integer> hidden, int batch) {
        List<String> words = new ArrayList<>(
                List.of("taskset", "-c", cores.stream().map(String::valueOf).collect(joining(","))));
        words.addAll(this == MLLIB ? spark(cores.size(), hidden, batch) : torch(cores.size(), hidden, batch));
        return lastLine(Command.run(words, Map.of("OPENBLAS_NUM_THREADS", "1", "OPENBLAS_CORETYPE", Peak.kernel())));
    }

    private List<String> torch(int ranks, List<Integer> hidden, int batch) {
        if (hidden.stream().distinct().count() != 1) {
            throw new Failure("its hidden layers must be equally wide");
        }
        List<String> words = new ArrayList<>(List.of(
                pythonWith("torch"),
                Resources.file("peers/pytorch.py").toString(),
                name().toLowerCase(Locale.ROOT),
                "--ranks=" + ranks,
                "--width=" + hidden.getFirst(),
                "--layers=" + (hidden.size() + 1),
                "--batch=" + batch));
        if (this == PIPELINE) {
            // Whole layers do not divide evenly among the cores, so two shorter pipelines are faster than one.
            words.addAll(List.of("--replicas=" + (ranks % 2 == 0 ? 2 : 1), "--micro-batches=16"));
        }
        return words;
    }

    static String pythonWith(String module) {
        return Python.with(module)
                .orElseThrow(() -> new Failure(
                        "it is not installed (apt-get install python3-%s libopenblas0-openmp)".formatted(module)));
    }

    private static List<String> spark(int cores, List<Integer> hidden, int batch) {
        Path pom = Resources.file("peers/spark-pom.xml");
        Path listing = pom.resolveSibling("classpath");
        listing.toFile().deleteOnExit();
        lastLine(Command.run(
                "env",
                "mvn",
                "-q",
                "-B",
                "-f",
                pom.toString(),
                "dependency:build-classpath",
                "-Dmdep.outputFile=" + listing));
        List<String> words = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx" + 4 * cores + "g"));
        Stream.of("sun.nio.ch", "java.nio", "java.lang.invoke", "java.util")
                .forEach(name -> words.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
        String sizes = hidden.stream()
                .map(String::valueOf)
                .collect(joining(",", Workload.INPUTS + ",", "," + Workload.CLASSES));
        words.addAll(List.of(
                "-cp", "@" + listing, Resources.file("peers/SparkPeer.java").toString()));
        words.addAll(List.of(String.valueOf(cores), String.valueOf(batch), sizes));
        return words;
    }

    static String lastLine(Command command) {
        if (command.exitCode() != 0) {
            throw new Failure(lastLine(command.out() + command.err()));
        }
        return lastLine(command.out());
    }

    private static String lastLine(String text) {
        return text.strip().lines().reduce("", (_, later) -> later);
    }
}
