package dev.weft.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.bench.LearningCurve.Check;
import dev.weft.bench.results.ResultFile;
import dev.weft.bench.workload.Workload;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Trains one network in several ways, in turn, and reports how soon each reaches the same held-out loss. */
@CommandLine.Command(name = "learning", description = "Compares options by their steps and time to one held-out loss.")
final class Learning implements Runnable {
    private static final String DEFAULTS = "defaults";
    private static final int HELD_OUT_ROWS = 8192;

    @CommandLine.Spec
    @SuppressWarnings("NullAway.Init") // Picocli sets it.
    CommandLine.Model.CommandSpec command;

    @CommandLine.Parameters(
            paramLabel = "RECIPE",
            description =
                    "Options of a model, such as \"optimizer = 'adam', learning_rate = 3e-4\", or the word defaults. The others are compared with the first. Default: plain Adam, and then the defaults.")
    List<String> recipes = List.of("optimizer = 'adam'", DEFAULTS);

    @Option(
            names = "--with",
            description = "An option for all recipes, such as \"precision = 'mixed'\". It can be repeated.")
    List<String> common = new ArrayList<>();

    @Option(names = "--server", description = "A gateway's URL. Without it, nodes are started here.")
    Optional<URI> server = Optional.empty();

    @Option(
            names = "--nodes",
            description =
                    "Of a local cluster. They share the cores that this program may use (default: ${DEFAULT-VALUE}).")
    int nodes = 2;

    @Option(names = "--memory", description = "Of each local node (default: ${DEFAULT-VALUE}).")
    String memory = "6G";

    @Option(names = "--seeds", split = ",", description = "Of the data and the models (default: three fresh ones).")
    List<Integer> seeds =
            RandomGenerator.getDefault().ints(3, 1, 1_000_000).boxed().toList();

    @Option(
            names = "--source",
            description =
                    "A table or view with the columns id and label (default: a generated one, in which no row is seen twice).")
    Optional<String> source = Optional.empty();

    @Option(names = "--width", description = "Of all hidden layers (default: desk's, ${DEFAULT-VALUE}).")
    int width = Workload.DESK.width();

    @Option(names = "--layers", description = "How many are hidden (default: ${DEFAULT-VALUE}).")
    int layers = Workload.hidden(1).size();

    @Option(names = "--batch", description = "Default: ${DEFAULT-VALUE}.")
    int batch = Workload.DESK.batch();

    @Option(names = "--iterations", description = "The most that a recipe gets (default: ${DEFAULT-VALUE}).")
    int iterations = 200;

    @Option(names = "--check-every", description = "Iterations between held-out losses (default: ${DEFAULT-VALUE}).")
    int checkEvery = 20;

    @Option(
            names = "--loss",
            description = "The loss to reach (default: the lowest of the first recipe, with the same seed).")
    Optional<Double> loss = Optional.empty();

    @CommandLine.Mixin
    ResultFile resultFile = new ResultFile();

    private final Map<String, Object> figures = new LinkedHashMap<>();

    @Override
    public void run() {
        if (checkEvery < 1 || iterations < checkEvery) {
            throw new CommandLine.ParameterException(
                    command.commandLine(), "--check-every must be from 1 to --iterations");
        }
        if (server.isPresent()) {
            compare("jdbc:trino://" + server.get().getAuthority() + "/weft/main");
        } else {
            try (LocalCluster cluster = LocalCluster.of(nodes)
                    .coresPerNode(Math.max(1, Peak.allowedCores().size() / nodes))
                    .memory(memory)
                    .start()) {
                compare(cluster.jdbcUrl(0));
            }
        }
        resultFile.write("learning", command.commandLine(), figures);
    }

    private void compare(String url) {
        List<List<Optional<Check>>> arrivals;
        try (Sql sql = Sql.connect(url, "bench")) {
            arrivals = seeds.stream().map(seed -> race(sql, seed)).toList();
        }
        for (int recipe = 1; recipe < recipes.size(); recipe++) {
            System.out.printf(
                    "%s over %s, for each seed: steps %s; time %s%n",
                    recipes.get(recipe),
                    recipes.getFirst(),
                    ratios(arrivals, recipe, Check::steps),
                    ratios(arrivals, recipe, Check::seconds));
        }
    }

    /** When each recipe reached the loss, if it did. */
    private List<Optional<Check>> race(Sql sql, int seed) {
        if (source.isEmpty()) {
            sql.execute(waves(seed, Math.max(10L * HELD_OUT_ROWS, (long) iterations * batch * 9 / 8)));
        }
        Optional<Double> goal = loss;
        List<Optional<Check>> arrivals = new ArrayList<>();
        for (String recipe : recipes) {
            create(sql, recipe, seed);
            LearningCurve curve = train(sql, goal);
            double target = goal.orElseGet(curve::lowest);
            goal = Optional.of(target);
            Optional<Check> arrival = curve.reaching(target);
            arrivals.add(arrival);
            String suffix = "_recipe_%d_seed_%d".formatted(arrivals.size(), seed);
            arrival.ifPresent(at -> figures.putAll(Map.of(
                    "steps" + suffix, at.steps(), "seconds" + suffix, at.seconds(), "loss_seed_" + seed, target)));
            System.out.printf(
                    Locale.ROOT,
                    "seed %d, %s: a loss of %.4f %s%n    %s%n",
                    seed,
                    recipe,
                    target,
                    arrival.map(at ->
                                    String.format(Locale.ROOT, "after %.0f steps and %.1f s", at.steps(), at.seconds()))
                            .orElse("was not reached"),
                    curve);
        }
        return arrivals;
    }

    /** Each bit of the label is the sign of a wave and two products, so there is much to learn, and no noise. */
    private static String waves(int seed, long rows) {
        return """
            CREATE OR REPLACE TABLE learning_examples AS
            SELECT id, CAST(x AS ARRAY(REAL)) AS x, reduce(sequence(0, 12, 4), 0, (bits, k) -> 2 * bits + if(
                sin(3 * (x[k + 1] + x[(k + 5) %% 16 + 1])) + 3 * x[k + 2] * x[(k + 6) %% 16 + 1]
                    + 4 * x[k + 3] * x[k + 4] * x[(k + 11) %% 16 + 1] > 0, 1, 0), bits -> bits) AS label
            FROM (SELECT id, transform(sequence(0, 15), k ->
                      from_big_endian_64(xxhash64(to_big_endian_64(%d) || to_big_endian_64(16 * id + k))) / pow(2, 63)) AS x
                  FROM TABLE(generate_examples(rows => %d, inputs => 4)))""".formatted(seed, rows);
    }

    private void create(Sql sql, String recipe, int seed) {
        String options = Stream.concat(common.stream(), Stream.of(recipe))
                .filter(option -> !option.equals(DEFAULTS))
                .map(option -> ", " + option)
                .collect(Collectors.joining());
        sql.execute("DROP MODEL IF EXISTS learning");
        sql.execute("""
                CREATE MODEL learning WITH (label = 'label', id = 'id', hidden = ARRAY%s, batch_size = %d, seed = %d,
                    holdout = 0.1, holdout_rows = %d, validate_every = %d%s)
                AS SELECT * FROM %s""".formatted(
                        Collections.nCopies(layers, width),
                        batch,
                        seed,
                        HELD_OUT_ROWS,
                        checkEvery,
                        options,
                        source.orElse("learning_examples")));
    }

    /**
     * Trains in one job, which is stopped once it has reached the goal. Every iteration counts with the median one's time, or the
     * first recipe would pay for the JVM's warming up.
     */
    private LearningCurve train(Sql sql, Optional<Double> goal) {
        sql.execute("TRAIN MODEL learning FOR %d ITERATIONS WITH (wait = false)".formatted(iterations));
        String running = "SELECT holdout_loss FROM system.jobs WHERE model = 'learning' AND ended_at IS NULL";
        for (List<Object> job = sql.column(running); !job.isEmpty(); job = sql.column(running)) {
            if (job.getFirst() instanceof Double latest && goal.isPresent() && latest <= goal.get()) {
                stop(sql, running);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
        }
        return new LearningCurve(sql.rows("""
                SELECT 1e0 * iteration, iteration * (SELECT approx_percentile(seconds, 0.5) FROM learning.history), holdout_loss
                FROM learning.history WHERE holdout_loss IS NOT NULL ORDER BY iteration""").stream()
                .map(row -> new Check((double) row.get(0), (double) row.get(1), (double) row.get(2)))
                .toList());
    }

    private static void stop(Sql sql, String running) {
        try {
            sql.execute("STOP TRAINING learning");
        } catch (Sql.Failure e) {
            // The job may just have ended by itself.
            if (!sql.column(running).isEmpty()) {
                throw e;
            }
        }
    }

    private static String ratios(List<List<Optional<Check>>> arrivals, int recipe, ToDoubleFunction<Check> measure) {
        return arrivals.stream()
                .map(ofSeed -> ofSeed.getFirst()
                        .flatMap(first -> ofSeed.get(recipe)
                                .map(other -> measure.applyAsDouble(other) / measure.applyAsDouble(first)))
                        .map(ratio -> String.format(Locale.ROOT, "%.2f", ratio))
                        .orElse("none"))
                .collect(Collectors.joining(", "));
    }
}
