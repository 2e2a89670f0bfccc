package dev.weft.bench;

import dev.weft.bench.results.ResultFile;
import dev.weft.bench.workload.Workload;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Times the nightly job from the TRAIN statement to its last commit, as a client sees it. */
@CommandLine.Command(
        name = "desk",
        aliases = {"rack", "quarter", "full", "target", "thousand"},
        description = "Trains the main job at one of its sizes, and reports goodput as a share of native BLAS.")
final class Training implements Callable<Integer> {
    private static final int ROW_BYTES = 4 * Workload.INPUTS;

    /** Terms that follow Zipf's law over 2^40 values. The commonest is one in forty, and about half are met only once. */
    private static final String BAG = """
            transform(sequence(1, %d), term -> CAST(floor(power(2, 20 + 20 * (
                from_big_endian_64(xxhash64(to_big_endian_64(id * 65536 + term))) / power(2, 63)))) AS BIGINT)) AS terms""";

    @CommandLine.Spec
    CommandLine.Model.CommandSpec command;

    @Option(names = "--server", description = "A gateway's URL. Without it, one-core nodes are started here.")
    URI server;

    @Option(names = "--peak", description = "With --server: the sum of `weft bench peak` over all workers.")
    double peakGigaflops;

    @Option(names = "--peak-int8", description = "Likewise, the sum of `weft bench peak --int8`.")
    double peakIntegerGigaops;

    @Option(names = "--seconds", description = "How long to train (default: ${DEFAULT-VALUE}).")
    int seconds = 240;

    @Option(names = "--iterations", description = "Train this many iterations instead, to compare fingerprints.")
    long iterations;

    @Option(names = "--seed", description = "Of the data and the model (default: a fresh one).")
    long seed = RandomGenerator.getDefault().nextInt(1, 1_000_000);

    @Option(names = "--workers", description = "If not the workload's number.")
    int workers;

    @Option(names = "--cores-per-node", description = "For a local cluster (default: ${DEFAULT-VALUE}).")
    int coresPerNode = 1;

    @Option(names = "--megabytes", description = "Source data for each worker, before copies.")
    int megabytes;

    @Option(names = "--width", description = "Of all hidden layers, if not the workload's.")
    int width;

    @Option(names = "--hidden", split = ",", description = "The width of each hidden layer.")
    List<Integer> hidden;

    @Option(names = "--batch", description = "If not the workload's.")
    int batch;

    @Option(names = "--optimizer", description = "Default: ${DEFAULT-VALUE}.")
    String optimizer = "sgd";

    @Option(names = "--learning-rate", description = "Default: one that suits the optimizer and the width.")
    double learningRate;

    @Option(
            names = "--with",
            description = "A further option of the model, such as 'residual = true'. It can be repeated.")
    List<String> modelOptions = new ArrayList<>();

    @Option(
            names = "--terms",
            description =
                    "Give each example a bag of this many Zipf terms, and embed it and the account. Set the length with --with.")
    int terms;

    @Option(names = "--geometry", description = "Such as 'layout = grid'.")
    String geometry = "";

    /**
     * With half of their terms zero, products of 128 rows or more were 1.22 to 1.38 times as fast on EPYC machines with
     * AVX-512. It is off here, although users have it on, because no target is judged with skipped work. Turn it on to
     * see the samples a second that users get. See journal/skipping-zeros.md.
     */
    @Option(
            names = "--skip-zeros",
            description =
                    "Let products leave out zeros, as they do for users. Skipped work earns no goodput, so no share of peak is given.")
    boolean skipZeros;

    @Option(
            names = "--commit-every",
            description = "Iterations between commits (default: the system's choice). Also measures what one costs.")
    int commitEvery;

    @Option(names = "--model", description = "The model's name (default: ${DEFAULT-VALUE}).")
    String model = "nightly";

    @Option(names = "--prepare", description = "Only make the table, which later runs with the same seed will use.")
    boolean prepareOnly;

    /**
     * The peers give figures to compare with, and no gain. They are off because they need PyTorch or Spark, and take
     * their own time. Turn them on to judge the target for one machine. See journal/desk.md.
     */
    @Option(
            names = "--peers",
            arity = "0..1",
            split = ",",
            fallbackValue = "DDP,ZERO3,PIPELINE,MLLIB",
            description = "Afterwards, run these on the same cores: ${COMPLETION-CANDIDATES}. Alone, it means all.")
    List<Peer> peers = List.of();

    /**
     * A trace shows where each node's time goes. It is off because it needs a file to write to. Turn it on to find out
     * why nodes wait. See journal/desk.md.
     */
    @Option(names = "--trace", description = "Write the last iterations to this file, for ui.perfetto.dev.")
    Path trace;

    @Option(names = "--precision", description = "float32, mixed or int8 (default: what the server gives a new model).")
    String precision = "";

    /**
     * This sets the planner's estimates beside the run. It is off because its planning would count against the result.
     * Turn it on to check the estimates. See docs/benchmarks.md.
     */
    @Option(
            names = "--explain",
            description = "Send EXPLAIN ANALYZE TRAIN, and print it. Its own planning is then on the clock too.")
    boolean explain;

    @CommandLine.Mixin
    ResultFile resultFile;

    private final Map<String, Object> figures = new LinkedHashMap<>();
    private Workload workload;
    private double samplesPerSecond;

    @Override
    public Integer call() {
        String name =
                command.parent().commandLine().getParseResult().originalArgs().getFirst();
        int exitCode = measure(Workload.valueOf(name.toUpperCase(Locale.ROOT)));
        if (!prepareOnly) {
            resultFile.write(name, command.commandLine(), figures);
        }
        return exitCode;
    }

    private int measure(Workload chosen) {
        workload = chosen;
        workers = workers > 0 ? workers : workload.workers();
        batch = batch > 0 ? batch : workload.batch();
        hidden = hidden != null ? hidden : Workload.hidden(width > 0 ? width : workload.width());
        if (server != null) {
            if (!peers.isEmpty()) {
                throw new CommandLine.ParameterException(command.commandLine(), "--peers needs a local cluster");
            }
            return run("jdbc:trino://" + server.getAuthority() + "/weft/main");
        }
        List<Integer> cores = Peak.allowedCores();
        if (cores.size() < workers * coresPerNode) {
            throw new CommandLine.ParameterException(
                    command.commandLine(), "The workload needs " + workers * coresPerNode + " cores, or --server");
        }
        cores = cores.subList(0, workers * coresPerNode);
        peakGigaflops = Peak.gigaflops(cores);
        peakIntegerGigaops = Peak.integerGigaops(cores);
        int exitCode = runLocally();
        for (Peer peer : peers) {
            Peer fitting = peer.on(Peak.processor());
            if (fitting != peer) {
                System.out.println("This processor lacks bfloat16, so " + fitting.title + " runs in float32");
            }
            compare(fitting, cores);
        }
        return exitCode;
    }

    private void compare(Peer peer, List<Integer> cores) {
        try {
            String report = peer.run(cores, hidden, batch);
            double rate = Double.parseDouble(report.split(" ")[0]);
            figures.put("samples_per_second_" + peer.name().toLowerCase(Locale.ROOT), rate);
            System.out.printf(
                    Locale.ROOT,
                    "%s, steady: %s; %.1f%% of peak; our whole statement is %.2f times that%n",
                    peer.title,
                    report,
                    100 * 6e-9 * Workload.parameters(hidden) * rate / peakGigaflops,
                    samplesPerSecond / rate);
        } catch (Peer.Failure e) {
            System.out.println(peer.title + " did not run: " + e.getMessage());
        }
    }

    private int runLocally() {
        try (LocalCluster cluster = LocalCluster.of(workers)
                .coresPerNode(coresPerNode)
                .memory(3 * coresPerNode + "G")
                .start()) {
            int exitCode = run(cluster.jdbcUrl(0));
            long peak = cluster.nodes().stream()
                    .mapToLong(LocalNode::peakResidentBytes)
                    .max()
                    .orElseThrow();
            figures.put("peak_resident_bytes", peak);
            System.out.println("largest node: " + peak / 1_000_000 + " MB resident at most");
            return exitCode;
        }
    }

    private int run(String url) {
        try (Sql sql = Sql.connect(url, "bench")) {
            // Each node then stores the rows that it makes, instead of sending them to a growing number of writers.
            sql.execute("SET SESSION scale_writers = false");
            String table = "examples_" + seed + (terms > 0 ? "_with_" + terms + "_terms" : "");
            long rows = 1_000_000L * (megabytes > 0 ? megabytes : workload.megabytesPerWorker()) * workers / ROW_BYTES;
            timed(
                    "table of " + rows + " rows",
                    () -> sql.execute(
                            "CREATE TABLE IF NOT EXISTS %s AS SELECT *%s FROM TABLE(generate_examples(rows => %d, seed => %d))"
                                    .formatted(table, terms > 0 ? ", " + BAG.formatted(terms) : "", rows, seed)));
            if (prepareOnly) {
                return 0;
            }
            timed("CREATE MODEL", () -> executeWithoutBins(sql, createModel(table, !skipZeros && !isOlder(sql))));
            precision = precisionOfModel(sql);
            String goal = iterations > 0 ? iterations + " ITERATIONS" : "INTERVAL '" + seconds + "' SECOND";
            String options = commitEvery > 0 ? " WITH (commit_every = " + commitEvery + ")" : "";
            double elapsed = timed(
                    "TRAIN",
                    () -> sql
                            .column((explain ? "EXPLAIN ANALYZE " : "") + "TRAIN MODEL " + model + " FOR " + goal
                                    + options)
                            .stream()
                            .filter(_ -> explain)
                            .forEach(System.out::println));
            if (trace != null) {
                Trace.write(sql, model, trace);
            }
            return report(sql, elapsed);
        }
    }

    /** An older cluster, which a comparison may run against, has no table of iterations, and skips no zeros. */
    private static boolean isOlder(Sql sql) {
        return !sql.column("SHOW TABLES FROM system").contains("iterations");
    }

    /** An older cluster does not print the option if it is float32. */
    private String precisionOfModel(Sql sql) {
        Matcher option = Pattern.compile("precision = '(\\w+)'")
                .matcher(sql.column("SHOW CREATE MODEL " + model).getFirst().toString());
        return option.find() ? option.group(1) : "float32";
    }

    private String createModel(String table, boolean forbidsSkipping) {
        String parts = Stream.of(geometry, forbidsSkipping ? "skip_zeros = false" : "")
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", "));
        int widest = hidden.stream().max(Integer::compare).orElse(Workload.INPUTS);
        // A step's effect on the output grows with the width.
        double rate = learningRate > 0 ? learningRate : (optimizer.startsWith("adam") ? 0.1 : 6.0) / widest;
        return String.format(
                Locale.ROOT,
                """
                CREATE OR REPLACE MODEL %s WITH (label = 'label', id = 'id', task = 'classification', hidden = ARRAY%s, optimizer = '%s',
                    learning_rate = %.3e, batch_size = %d, seed = %d%s%s)
                AS SELECT id, signal, x1, x2, x3, label%s FROM %s""",
                model,
                hidden,
                optimizer,
                rate,
                batch,
                seed,
                (parts.isEmpty() ? "" : ", geometry = '" + parts + "'")
                        + (terms > 0 ? ", embed = ARRAY['account', 'terms']" : "")
                        + (precision.isEmpty() ? "" : ", precision = '" + precision + "'"),
                modelOptions.stream().map(option -> ", " + option).collect(Collectors.joining()),
                terms > 0 ? ", account, terms" : "",
                table);
    }

    /** The job has one input for each number, as its peers do. A cluster that refuses the option has no bins anyway. */
    private static long executeWithoutBins(Sql sql, String create) {
        try {
            return sql.execute(create.replaceFirst("WITH \\(", "WITH (max_bins = 0, "));
        } catch (Sql.Failure e) {
            if (e.getMessage().contains("'max_bins'")) {
                return sql.execute(create);
            }
            throw e;
        }
    }

    private int report(Sql sql, double elapsed) {
        List<Object> last = sql.rows(
                        "SELECT version, fingerprint FROM " + model + ".versions ORDER BY version DESC LIMIT 1")
                .getFirst();
        long done = ((Number) last.getFirst()).longValue();
        String history = " FROM " + model + ".history WHERE iteration ";
        double firstLoss = sql.doubleValue("SELECT loss" + history + "= 1");
        double lastLoss = sql.doubleValue("SELECT loss" + history + "= " + done);
        double steadySeconds = sql.doubleValue("SELECT avg(seconds)" + history + "> " + done / 4);
        long parameters = Workload.parameters(hidden);
        System.out.printf(
                Locale.ROOT,
                "%,d parameters on %d workers, batch %d, %s, %s, seed %d, peak %.0f GFLOP/s%n"
                        + "version %d, fingerprint %s, loss %.4f to %.4f%n",
                parameters,
                workers,
                batch,
                optimizer,
                precision,
                seed,
                peakGigaflops,
                done,
                last.get(1),
                firstLoss,
                lastLoss);
        figures.put("precision", precision);
        figures.put("skip_zeros", skipZeros);
        figures.put("seed", seed);
        figures.put("workers", workers);
        figures.put("parameters", parameters);
        figures.put("batch", batch);
        figures.put("optimizer", optimizer);
        figures.put("peak_gigaflops", peakGigaflops);
        figures.put("peak_int8_gigaops", peakIntegerGigaops);
        figures.put("seconds", elapsed);
        figures.put("version", done);
        figures.put("fingerprint", last.get(1));
        figures.put("first_loss", firstLoss);
        figures.put("last_loss", lastLoss);
        figures.put("steady_iteration_seconds", steadySeconds);
        List<List<Object>> heldOut = sql.rows(
                "SELECT iteration, holdout_loss FROM " + model + ".history WHERE holdout_loss IS NOT NULL ORDER BY 1");
        if (!heldOut.isEmpty()) {
            figures.put(
                    "holdout_losses",
                    heldOut.stream()
                            .collect(Collectors.toMap(
                                    List::getFirst, List::getLast, (first, _) -> first, LinkedHashMap::new)));
        }
        reportJudging(sql);
        reportCommits(sql);
        reportTime(sql, done);
        Spread.report(sql, model, figures);
        rate("steady", "steady", batch / steadySeconds, parameters);
        samplesPerSecond = done * batch / elapsed;
        rate("whole", "whole statement", samplesPerSecond, parameters);
        if (!(lastLoss < firstLoss)) {
            System.out.println("The loss did not fall, so this run does not count.");
            return 1;
        }
        return 0;
    }

    private void reportTime(Sql sql, long done) {
        figures.put(
                "bytes_per_iteration",
                sql.doubleValue("SELECT coalesce(sum(bytes_per_iteration), 0) FROM system.traffic WHERE model = '"
                        + model + "'"));
        if (isOlder(sql)) {
            return;
        }
        List<String> parts = List.of("arithmetic", "links", "slowest_node", "round_trip");
        List<Object> means = sql.rows(
                        "SELECT %s FROM system.iterations WHERE model = '%s' AND iteration > %d AND round_trip IS NOT NULL"
                                .formatted(
                                        parts.stream()
                                                .map("round(avg(%s), 3)"::formatted)
                                                .collect(Collectors.joining(", ")),
                                        model,
                                        done / 4))
                .getFirst();
        StringJoiner text = new StringJoiner(", ", "an iteration's seconds: ", "");
        for (int part = 0; part < parts.size(); part++) {
            figures.put(parts.get(part) + "_seconds", means.get(part));
            text.add(parts.get(part).replace('_', ' ') + " " + means.get(part));
        }
        System.out.println(text);
    }

    /** With a holdout, a job judges its result between its last commit and its end. */
    private void reportJudging(Sql sql) {
        if (modelOptions.stream().noneMatch(option -> option.startsWith("holdout"))) {
            return;
        }
        double judging =
                sql.doubleValue("SELECT to_unixtime(max(ended_at)) FROM system.jobs WHERE model = '" + model + "'")
                        - numbers(sql, "SELECT to_unixtime(max(committed_at)) FROM %s.versions")[0];
        double loss = numbers(sql, "SELECT max_by(holdout_loss, version) FROM %s.versions")[0];
        figures.put("judging_seconds", judging);
        figures.put("judged_loss", loss);
        System.out.printf(Locale.ROOT, "judging the result: %.1f s, for a held-out loss of %s%n", judging, loss);
    }

    private void reportCommits(Sql sql) {
        // The last commit comes when the job ends, so the interval is that between the two before it.
        double[] times =
                numbers(sql, "SELECT to_unixtime(committed_at) FROM %s.versions WHERE version > 0 ORDER BY 1 DESC");
        if (times.length >= 3) {
            System.out.printf(Locale.ROOT, "commits: %.1f s apart at the end%n", times[1] - times[2]);
        }
        CommitCost.of(
                        numbers(sql, "SELECT seconds FROM %s.history WHERE iteration > 0 ORDER BY iteration"),
                        commitEvery)
                .ifPresent(cost -> System.out.printf(
                        Locale.ROOT,
                        "a commit delays the job by %.3f s, give or take %.3f, over %d commits%n",
                        cost.seconds(),
                        cost.error(),
                        cost.commits()));
    }

    private double[] numbers(Sql sql, String queryOfModel) {
        return sql.column(queryOfModel.formatted(model)).stream()
                .mapToDouble(value -> ((Number) value).doubleValue())
                .toArray();
    }

    private void rate(String key, String label, double rate, long parameters) {
        double gigaflops = 6e-9 * parameters * rate;
        figures.put("samples_per_second_" + key, rate);
        boolean counts = peakGigaflops > 0 && !skipZeros;
        figures.put("share_" + key, counts ? gigaflops / peakGigaflops : null);
        String share = counts ? String.format(Locale.ROOT, ", %.1f%% of peak", 100 * gigaflops / peakGigaflops) : "";
        if (peakIntegerGigaops > 0 && !skipZeros) {
            figures.put("share_int8_" + key, gigaflops / peakIntegerGigaops);
            share += String.format(Locale.ROOT, ", %.1f%% of the 8-bit peak", 100 * gigaflops / peakIntegerGigaops);
        }
        System.out.printf(Locale.ROOT, "%s: %.1f samples/s, %.0f GFLOP/s%s%n", label, rate, gigaflops, share);
    }

    private static double timed(String label, Runnable action) {
        long start = System.nanoTime();
        action.run();
        double elapsed = (System.nanoTime() - start) / 1e9;
        System.out.printf(Locale.ROOT, "%s: %.1f s%n", label, elapsed);
        return elapsed;
    }
}
