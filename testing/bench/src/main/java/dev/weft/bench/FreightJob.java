package dev.weft.bench;

import static dev.weft.bench.workload.Freight.BATCH;
import static dev.weft.bench.workload.Freight.EMBEDDING_SIZE;
import static dev.weft.bench.workload.Freight.HELD_OUT;
import static dev.weft.bench.workload.Freight.HIDDEN;
import static dev.weft.bench.workload.Freight.TRAINED;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.bench.SinglePeer.Code;
import dev.weft.bench.SinglePeer.Columns;
import dev.weft.bench.results.ResultFile;
import dev.weft.bench.workload.Freight;
import dev.weft.cluster.base.Json;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The nightly job on the columns that shipments really have: a join of four tables, with categories, times and two keys. */
@CommandLine.Command(
        name = "freight",
        description = "Trains on joined tables with embedded keys, and compares with PyTorch on the same cores.")
final class FreightJob implements Callable<Integer> {
    /** It leaves out the column that gives the label away. */
    private static final String WIDE_EXAMPLES = """
            CREATE OR REPLACE VIEW freight_examples AS
            SELECT * FROM TABLE(exclude_columns(TABLE(freight_shipments), DESCRIPTOR(days_late)))""";

    @CommandLine.Spec
    CommandLine.Model.CommandSpec command;

    @Option(names = "--server", description = "A gateway's URL. Without it, the nodes are started here.")
    URI server;

    @Option(names = "--nodes", description = "For a local cluster (default: ${DEFAULT-VALUE}).")
    int nodes = 2;

    @Option(names = "--cores-per-node", description = "For a local cluster (default: ${DEFAULT-VALUE}).")
    int coresPerNode = 4;

    @Option(names = "--memory", description = "Of each local node (default: ${DEFAULT-VALUE}).")
    String memory = "16G";

    @Option(names = "--millions", description = "Of shipments (default: ${DEFAULT-VALUE}).")
    double millions = 20;

    @Option(names = "--customers", description = "Default: ${DEFAULT-VALUE}.")
    long customers = 1_000_000;

    @Option(names = "--lanes", description = "Default: ${DEFAULT-VALUE}.")
    long lanes = 5_000_000;

    @Option(names = "--seconds", description = "How long each system trains (default: ${DEFAULT-VALUE}).")
    int seconds = 240;

    @Option(names = "--iterations", description = "Train this many iterations instead, and do not run PyTorch.")
    long iterations;

    @Option(
            names = "--wide",
            description =
                    "In place of the join, read one table: the shipments with this many further columns. PyTorch does not run.")
    int furtherColumns;

    @Option(names = "--seed", description = "Of the data and the model (default: a fresh one).")
    long seed = RandomGenerator.getDefault().nextInt(1, 1_000_000);

    /**
     * This saves making the tables. It is off because it needs an earlier run's. Turn it on to repeat a run on the same
     * cluster. See docs/benchmarks.md.
     */
    @Option(names = "--keep-tables", description = "With --server: use the tables of an earlier run.")
    boolean keepTables;

    /**
     * This saves PyTorch's run, which trains as long as Weft's: four minutes by default. It is off because the target
     * is a comparison with PyTorch. Turn it on where that is not installed, or to compare Weft with itself. See
     * docs/benchmarks.md.
     */
    @Option(names = "--no-peer", description = "Do not run PyTorch. It never runs with --server.")
    boolean noPeer;

    @CommandLine.Mixin
    ResultFile resultFile;

    private final Map<String, Object> figures = new LinkedHashMap<>();

    @Override
    public Integer call() {
        figures.put("precision", "float32");
        figures.put("seed", seed);
        if (server != null) {
            try (Sql sql = Sql.connect("jdbc:trino://" + server.getAuthority() + "/weft/main", "bench")) {
                train(sql);
            }
        } else {
            runLocally();
        }
        resultFile.write("freight", command.commandLine(), figures);
        return 0;
    }

    private void runLocally() {
        List<Integer> allowed = Peak.allowedCores();
        if (allowed.size() < nodes * coresPerNode) {
            throw new CommandLine.ParameterException(
                    command.commandLine(), "The workload needs " + nodes * coresPerNode + " cores, or --server");
        }
        List<Integer> cores = allowed.subList(0, nodes * coresPerNode);
        figures.put("peak_gigaflops", Peak.gigaflops(cores));
        SinglePeer peer;
        try (LocalCluster cluster = LocalCluster.of(nodes)
                        .coresPerNode(coresPerNode)
                        .memory(memory)
                        .start();
                Sql sql = cluster.connect()) {
            train(sql);
            if (noPeer || iterations > 0 || furtherColumns > 0) {
                return;
            }
            peer = new SinglePeer(sql, peerColumns(sql), TRAINED, Optional.of(HELD_OUT));
        }
        try (peer) {
            SinglePeer.Report report = peer.runPyTorch(cores, cores.size(), HIDDEN, BATCH, "--seconds=" + seconds);
            double rate = report.iterations() * BATCH / report.seconds();
            figures.put("samples_per_second_pytorch", rate);
            figures.put("auc_pytorch", report.auc().orElseThrow());
            print(
                    "PyTorch, with its examples in memory: %,.0f samples/s, AUC %.4f; our whole statement is %.2f times that",
                    rate, report.auc().orElseThrow(), (double) figures.get("samples_per_second_whole") / rate);
        } catch (Peer.Failure e) {
            print("PyTorch did not run: %s", e.getMessage());
        }
    }

    private void train(Sql sql) {
        Freight freight = new Freight(millions, customers, lanes, seed);
        if (!keepTables) {
            timed("tables", () -> makeTables(sql, freight));
        }
        long tableBytes = tables().stream()
                .mapToLong(
                        table -> sql.longValue("SELECT max_by(bytes, version) FROM \"freight_" + table + "$versions\""))
                .sum();
        figures.put("table_bytes", tableBytes);
        print("the tables take %.2f GB before copies", tableBytes / 1e9);
        timed("CREATE MODEL", () -> freight.createModel(sql));
        String goal = iterations > 0 ? iterations + " ITERATIONS" : "INTERVAL '" + seconds + "' SECOND";
        long start = System.nanoTime();
        JsonNode run = Json.read(
                (String) sql.value("EXPLAIN ANALYZE (FORMAT JSON) TRAIN MODEL freight FOR " + goal), JsonNode.class);
        report(sql, run, (System.nanoTime() - start) / 1e9);
    }

    private long makeTables(Sql sql, Freight freight) {
        // Each node then stores the rows that it makes, instead of sending them to a growing number of writers.
        sql.execute("SET SESSION scale_writers = false");
        if (furtherColumns == 0) {
            return freight.makeTables(sql);
        }
        String further = IntStream.range(0, furtherColumns)
                .mapToObj(column -> ", " + furtherColumn(column))
                .collect(Collectors.joining());
        sql.execute("CREATE OR REPLACE TABLE freight_shipments AS SELECT *%s FROM %s"
                .formatted(further, freight.generated("shipments")));
        return sql.execute(WIDE_EXAMPLES);
    }

    private List<String> tables() {
        return furtherColumns > 0 ? List.of("shipments") : Freight.TABLES;
    }

    /** Of every five columns, two are measurements, one is an amount with two decimals, one is a count and one is a code. */
    private static String furtherColumn(int column) {
        String chance =
                "bitwise_right_shift(from_big_endian_64(xxhash64(to_big_endian_64(shipment_id * 4096 + %d))), 11)"
                        .formatted(column);
        return switch (column % 5) {
            case 0, 1 -> "%s / 9e15 AS measure_%d".formatted(chance, column);
            case 2 -> "%s %% 1000000 / 1e2 AS amount_%d".formatted(chance, column);
            case 3 -> "CAST(%s %% 1000 AS INTEGER) AS count_%d".formatted(chance, column);
            default -> "substr('redbluegreengreygold', 1 + %s %% 8, 6) AS code_%d".formatted(chance, column);
        };
    }

    /** Compares the spool with the values of the rows in it. The id is left out, since training does not need it. */
    private void reportSampling(Sql sql, JsonNode sampled) {
        String rowBytes = sql.rows("DESCRIBE freight_examples").stream()
                .filter(column -> !column.getFirst().equals("shipment_id"))
                .map(column -> "sum(%s)".formatted(valueBytes((String) column.get(0), (String) column.get(1))))
                .collect(Collectors.joining(", "));
        double own = sql.doubleValue(
                "SELECT 1e0 * reduce(ARRAY[%s], 0, (sum, bytes) -> sum + bytes, sum -> sum) / count(*) FROM freight_examples WHERE shipment_id <= 100000"
                        .formatted(rowBytes));
        double spooled = sampled.path("bytes").asDouble() / sampled.path("rows").asDouble();
        figures.put("sampling", sampled);
        figures.put("spooled_bytes_per_row", spooled);
        figures.put("own_bytes_per_row", own);
        print(
                "sampling: %,d rows in %.1f s; a spooled row takes %.1f bytes, %.2f times its own values",
                sampled.path("rows").asLong(), sampled.path("seconds").asDouble(), spooled, spooled / own);
    }

    /** A value takes the width of its type, a text its length, and a NULL nothing. */
    private static String valueBytes(String column, String type) {
        return "if(%s IS NULL, 0, %s)"
                .formatted(
                        column,
                        switch (type.replaceAll("\\(.*", "")) {
                            case "varchar" -> "length(to_utf8(" + column + "))";
                            case "boolean" -> "1";
                            case "integer", "real", "date" -> "4";
                            default -> "8";
                        });
    }

    private void report(Sql sql, JsonNode run, double elapsed) {
        long done = sql.longValue("SELECT max(version) FROM freight.versions");
        double steadySeconds =
                sql.doubleValue("SELECT avg(seconds) FROM freight.history WHERE iteration > " + done / 4);
        double afterFirstBatch = sql.doubleValue("SELECT sum(seconds) FROM freight.history WHERE iteration > 1");
        double waiting = run.path("measured_input_wait_share").asDouble();
        double auc = sql.doubleValue(
                "SELECT auc FROM TABLE(evaluate(model => 'freight', input => TABLE(SELECT * FROM " + HELD_OUT + ")))");
        double whole = done * BATCH / elapsed;
        figures.put("seconds", elapsed);
        figures.put("first_batch_seconds", elapsed - afterFirstBatch);
        figures.put("expected_sampling_seconds", run.path("sampling_seconds").asDouble());
        figures.put("version", done);
        figures.put("samples_per_second_whole", whole);
        figures.put("samples_per_second_steady", BATCH / steadySeconds);
        figures.put("share_whole", shareOfPeak(sql, whole));
        figures.put("share_steady", shareOfPeak(sql, BATCH / steadySeconds));
        figures.put("input_wait_share", waiting);
        figures.put("auc", auc);
        reportSampling(sql, run.path("measured_sampling"));
        Spread.report(sql, "freight", figures);
        print(
                "TRAIN: %.1f s, of which %.1f s before the first batch and after the last (%.1f s of sampling expected); %s layout on %d nodes",
                elapsed,
                elapsed - afterFirstBatch,
                run.path("sampling_seconds").asDouble(),
                run.path("layout").asText(),
                run.path("nodes").asInt());
        print(
                "steady: %,.0f samples/s (%,.0f expected); waiting for input %.1f%% of the time after the first batch",
                BATCH / steadySeconds, run.path("samples_per_second").asDouble(), 100 * waiting);
        print("whole statement: %,.0f samples/s, %,d iterations, held-out AUC %.4f", whole, done, auc);
    }

    /** Looking up a key counts as no arithmetic. Null on a cluster whose peak is not known. */
    private Double shareOfPeak(Sql sql, double samplesPerSecond) {
        long parameters = 2L * EMBEDDING_SIZE * HIDDEN.getFirst()
                + sql.longValue("SELECT sum(matrix_rows(block) * matrix_cols(block)) FROM freight.weights");
        return figures.get("peak_gigaflops") instanceof Double peak
                ? 6e-9 * parameters * samplesPerSecond / peak
                : null;
    }

    private Columns peerColumns(Sql sql) {
        List<String> numbers = new ArrayList<>(
                List.of("weight_kg", "pieces", "distance_km", "temperature_c", "humidity_pct", "shock_g"));
        String shipped = "to_unixtime(shipped_at) / 86400";
        String since = "date_diff('day', DATE '1970-01-01', since)";
        numbers.addAll(List.of(shipped, since));
        numbers.addAll(SinglePeer.waves(shipped, 1, 7, 365.2425));
        numbers.addAll(SinglePeer.waves(since, 7, 365.2425));
        List<Code> categories = List.of(
                category(sql, "shipments", "carrier"),
                category(sql, "shipments", "service"),
                category(sql, "customers", "segment"),
                category(sql, "customers", "city"),
                category(sql, "lanes", "origin"),
                category(sql, "lanes", "destination"),
                category(sql, "lanes", "mode"));
        List<Code> keys = List.of(new Code("customer_id - 1", customers), new Code("lane_id - 1", lanes));
        return new Columns(new Code("was_late", 2), numbers, categories, List.of(), keys);
    }

    /** Code 0 is for NULL. */
    private static Code category(Sql sql, String table, String column) {
        List<String> values =
                sql
                        .column("SELECT DISTINCT %s FROM freight_%s WHERE %1$s IS NOT NULL".formatted(column, table))
                        .stream()
                        .map("'%s'"::formatted)
                        .toList();
        return new Code("coalesce(array_position(ARRAY%s, %s), 0)".formatted(values, column), values.size() + 1);
    }

    private void timed(String label, Supplier<Long> statement) {
        long start = System.nanoTime();
        statement.get();
        double elapsed = (System.nanoTime() - start) / 1e9;
        figures.put(label.toLowerCase(Locale.ROOT).replace(' ', '_') + "_seconds", elapsed);
        print("%s: %.1f s", label, elapsed);
    }

    private static void print(String format, Object... arguments) {
        System.out.println(String.format(Locale.ROOT, format, arguments));
    }
}
