package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;
import static dev.weft.bench.estate.Gateways.persist;

import dev.weft.bench.analysts.Client;
import dev.weft.bench.results.ResultFile;
import dev.weft.bench.workload.Workload;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The user's night in proportion. It makes its tables, runs its load and judges it. Faults come from outside. */
@CommandLine.Command(
        name = "estate",
        showDefaultValues = true,
        description =
                "A night's training on a join of tables that are larger than memory, beside analysts, appends and corrections.")
public final class Estate implements Callable<Integer> {
    private static final int HELD_OUT_DAYS = 30;

    enum Step {
        PREPARE,
        RUN
    }

    @Parameters(
            arity = "0..2",
            paramLabel = "STEP",
            description =
                    "prepare makes the tables or finishes them, and replaces the model. run is the night, and can be repeated.")
    List<Step> steps = List.of(Step.values());

    @Option(names = "--server", split = ",", description = "The gateways' URLs. Without it, nodes are started here.")
    List<URI> servers = List.of();

    @Option(names = "--workers", description = "One-core workers of a local cluster, beside its three gateways.")
    int workers = 3;

    @Option(names = "--gigabytes", description = "prepare: of the tables on each worker, with copies.")
    double gigabytes = 16;

    @Option(names = "--days", description = "prepare: over about how many days those are spread.")
    int days = 365;

    @Option(
            names = "--fill-minutes",
            description = "prepare: begin no further day after so long, and make do with fewer.")
    int fillMinutes = 600;

    @Option(names = "--width", description = "prepare: of the 11 hidden layers.")
    int width = Workload.QUARTER.width();

    @Option(names = "--batch", description = "prepare: the model's.")
    int batch = Workload.QUARTER.batch();

    @Option(names = "--with", description = "prepare: a further option of the model. It can be repeated.")
    List<String> modelOptions = new ArrayList<>();

    @Option(names = "--seconds", description = "run: the job's interval.")
    int seconds = 3600;

    @Option(names = "--warm-up", description = "run: seconds of load before the job, which are checked but not timed.")
    int warmUp = 60;

    @Option(
            names = "--alone",
            description =
                    "run: seconds of training after the night, without load, for the steady rate. With 0 it is the night's best.")
    int alone = 180;

    @Option(names = "--clients", description = "run: each is a user of its own.")
    int clients = 300;

    @Option(names = "--rate", description = "run: queries a second, from all clients together.")
    double rate = 5;

    @Option(names = "--corrections", description = "run: scattered readings that are corrected each minute, or 0.")
    int corrections = 1000;

    @Option(names = "--records", description = "run: where its raw records are written as it goes.")
    Path records = Path.of("build", "estate");

    @Option(names = "--seed", description = "Of new tables, the model and the questions.")
    long seed = RandomGenerator.getDefault().nextInt(1, 1_000_000);

    @CommandLine.Mixin
    ResultFile resultFile = new ResultFile();

    @CommandLine.Spec
    @SuppressWarnings("NullAway.Init") // Picocli sets it.
    CommandLine.Model.CommandSpec command;

    @Override
    public Integer call() throws InterruptedException {
        if (!servers.isEmpty()) {
            return takeSteps(servers);
        }
        try (LocalCluster cluster = LocalCluster.of(3 + workers)
                .gateways(3)
                .dedicatedGateways()
                .threads(1)
                .memory("3G")
                .start()) {
            print("the cluster is in %s, and serves at %s", cluster.dir(), cluster.server(0));
            return takeSteps(IntStream.range(0, 3).mapToObj(cluster::server).toList());
        }
    }

    private int takeSteps(List<URI> urls) throws InterruptedException {
        try (var gateways = new Gateways(urls);
                Client client = gateways.client("bench", urls.size() - 1)) {
            if (steps.contains(Step.PREPARE)) {
                prepare(gateways, client);
            }
            if (!steps.contains(Step.RUN)) {
                return 0;
            }
            var run = new Run(this, gateways, client);
            boolean sound = run.run();
            resultFile.write("estate", command.commandLine(), run.figures());
            return sound ? 0 : 1;
        }
    }

    private void prepare(Gateways gateways, Client client) {
        new Filling(gateways, client).fill(gigabytes * 1e9, days, seed, Duration.ofMinutes(fillMinutes));
        long made = Filling.days(client);
        String heldOut = "shipped_at >= " + Year.hour(24 * (made - Math.min(HELD_OUT_DAYS, Math.ceilDiv(made, 12))));
        String create = """
                CREATE OR REPLACE MODEL %s WITH (label = 'damaged', id = 'tracking_number', holdout = '%s', hidden = ARRAY%s,
                    batch_size = %d, seed = %d%s)
                AS %s""".formatted(
                        Job.MODEL,
                        heldOut.replace("'", "''"),
                        Workload.hidden(width),
                        batch,
                        seed,
                        modelOptions.isEmpty() ? "" : ", " + String.join(", ", modelOptions),
                        Year.SOURCE);
        print("%s", create);
        long start = System.nanoTime();
        persist("CREATE MODEL", () -> client.rows(create)).forEach(row -> print("%s", row));
        print("CREATE MODEL: %.1f s", (System.nanoTime() - start) / 1e9);
        persist("Making the small model", () -> {
            try (Sql sql = gateways.connect()) {
                return Load.smallModel(sql, client);
            }
        });
        client.rows("EXPLAIN TRAIN MODEL %s FOR INTERVAL '%d' SECOND".formatted(Job.MODEL, seconds))
                .forEach(row -> print("%s", row.getFirst()));
        print("prepared");
    }
}
