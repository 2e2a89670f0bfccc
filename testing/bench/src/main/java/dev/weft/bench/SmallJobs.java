package dev.weft.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.bench.SinglePeer.Code;
import dev.weft.bench.SinglePeer.Columns;
import dev.weft.bench.results.ResultFile;
import dev.weft.cluster.base.Json;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Times whole TRAIN statements that take one PyTorch process a few seconds, and that process on the same cores, in turn. */
@CommandLine.Command(
        name = "small",
        description = "Compares small training jobs with one PyTorch process on the same cores.")
final class SmallJobs implements Runnable {
    private static final Code EXAMPLE_LABEL = new Code("label", 16);

    /** All have Adam and ReLU. */
    enum Network {
        WIDE(
                "SELECT * FROM TABLE(generate_examples(rows => 100000, inputs => 256))",
                "id, signal, x1, x2, x3, label",
                new Columns(EXAMPLE_LABEL, exampleNumbers(256), List.of(), List.of(), List.of()),
                List.of(1024, 1024),
                512,
                500),
        DEEP(
                "SELECT * FROM TABLE(generate_examples(rows => 100000, inputs => 32))",
                "id, signal, x1, x2, x3, label",
                new Columns(EXAMPLE_LABEL, exampleNumbers(32), List.of(), List.of(), List.of()),
                Collections.nCopies(20, 64),
                64,
                3_000),
        SPARSE(
                """
                SELECT shipment_id AS id, weight_kg, pieces, customer_id % 2000 AS customer, lane_id % 2000 AS lane, was_late AS label
                FROM TABLE(generate_shipments(scale => 0.5))""",
                "id, weight_kg, pieces, MAP(ARRAY[customer], ARRAY[1]) AS customer, MAP(ARRAY[lane], ARRAY[1]) AS lane, label",
                new Columns(
                        new Code("label", 2),
                        List.of("weight_kg", "pieces"),
                        List.of(),
                        List.of(new Code("customer", 2000), new Code("lane", 2000)),
                        List.of()),
                List.of(32),
                256,
                7_000);

        final String table;
        final String source;
        final Columns peerColumns;
        final List<Integer> hidden;
        final int batch;
        final int iterations;

        Network(String table, String source, Columns peerColumns, List<Integer> hidden, int batch, int iterations) {
            this.table = table;
            this.source = source;
            this.peerColumns = peerColumns;
            this.hidden = hidden;
            this.batch = batch;
            this.iterations = iterations;
        }
    }

    @Option(names = "--networks", split = ",", description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    List<Network> networks = List.of(Network.values());

    @Option(
            names = "--nodes",
            description = "They share the cores that this program may use (default: ${DEFAULT-VALUE}).")
    int nodes = 3;

    @Option(names = "--repeats", description = "Runs of each system for each network (default: ${DEFAULT-VALUE}).")
    int repeats = 3;

    @CommandLine.Spec
    CommandLine.Model.CommandSpec command;

    @CommandLine.Mixin
    ResultFile resultFile;

    private final List<Map<String, Object>> runs = new ArrayList<>();

    @Override
    public void run() {
        List<Integer> cores = Peak.allowedCores();
        System.out.printf(
                "%d nodes on %d cores; the first run of each network is on a cold cluster%n", nodes, cores.size());
        for (Network network : networks) {
            try (LocalCluster cluster = LocalCluster.of(nodes).memory("3G").start();
                    Sql sql = cluster.connect()) {
                compare(network, sql, cores);
            }
        }
        double seconds =
                runs.stream().mapToDouble(run -> (double) run.get("seconds")).sum();
        resultFile.write(
                "small", command.commandLine(), Map.of("precision", "float32", "seconds", seconds, "runs", runs));
    }

    private void compare(Network network, Sql sql, List<Integer> cores) {
        sql.execute("CREATE TABLE examples AS " + network.table);
        String train = "TRAIN MODEL small FOR %d ITERATIONS".formatted(network.iterations);
        try (var peer = new SinglePeer(sql, network.peerColumns, "examples", Optional.empty())) {
            for (int repeat = 0; repeat < repeats; repeat++) {
                double creating = seconds(sql, """
                        CREATE OR REPLACE MODEL small WITH (label = 'label', id = 'id', hidden = ARRAY%s, batch_size = %d, max_bins = 0, seed = 1)
                        AS SELECT %s FROM examples""".formatted(network.hidden, network.batch, network.source));
                double expected = Json.read((String) sql.value("EXPLAIN (FORMAT JSON) " + train), JsonNode.class)
                        .path("expected_seconds")
                        .asDouble();
                double ours = seconds(sql, train);
                double theirs = peerSeconds(peer, network, cores);
                runs.add(Map.of(
                        "network", network, "seconds", ours, "seconds_pytorch", theirs, "expected_seconds", expected));
                System.out.printf(
                        Locale.ROOT,
                        "%s: TRAIN %.2f s, PyTorch %.2f s, ratio %.2f; EXPLAIN expected %.2f s; CREATE MODEL %.2f s%n",
                        network.name().toLowerCase(Locale.ROOT),
                        ours,
                        theirs,
                        ours / theirs,
                        expected,
                        creating);
            }
        }
    }

    /** Small products are often faster on one thread, and the peer gets the better of one and all. */
    private static double peerSeconds(SinglePeer peer, Network network, List<Integer> cores) {
        String goal = "--iterations=" + network.iterations;
        double alone =
                peer.runPyTorch(cores, 1, network.hidden, network.batch, goal).seconds();
        // On a busy machine its threads can spin for minutes, so that run is stopped once it has lost.
        double together = peer.runPyTorch(
                        cores, cores.size(), network.hidden, network.batch, goal, "--seconds=" + alone)
                .seconds();
        return Math.min(alone, together);
    }

    private static double seconds(Sql sql, String statement) {
        long start = System.nanoTime();
        sql.execute(statement);
        return (System.nanoTime() - start) / 1e9;
    }

    private static List<String> exampleNumbers(int inputs) {
        List<String> numbers = new ArrayList<>(List.of("x1", "x2", "x3"));
        IntStream.rangeClosed(1, inputs - numbers.size())
                .forEach(element -> numbers.add("signal[%d]".formatted(element)));
        return numbers;
    }
}
