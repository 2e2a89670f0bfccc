package dev.weft.bench.analysts;

import static dev.weft.bench.analysts.Report.print;

import dev.weft.bench.analysts.Outcome.Verdict;
import dev.weft.bench.analysts.Question.Kind;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The guard-rail of the main job: what analysts see while it runs, and what they cost it. */
@CommandLine.Command(
        name = "analysts",
        showDefaultValues = true,
        description = "Lookups, scans, joins and model reads from many clients, with every answer checked.")
public final class Analysts implements Callable<Integer> {
    private static final long SCORED_BYTES_MAX = 256 << 20;
    private static final String UNWELL =
            "SELECT address, trouble FROM system.nodes WHERE trouble IS NOT NULL OR NOT alive";
    private static final int AGGREGATES = 10;
    /** How long the cluster gets to find a sick node, and to take it back. */
    private static final int SETTLING_SECONDS = 30;

    private static final int RATE_REFINEMENTS = 2;

    @Option(
            names = "--server",
            split = ",",
            description = "The gateways' URLs. Without it, nodes are started here, and train.")
    List<URI> servers;

    @Option(names = "--workers", description = "One-core workers of a local cluster, beside its gateway.")
    int workers = 4;

    @Option(names = "--seconds", description = "Of each measured phase.")
    int seconds = 120;

    @Option(names = "--warm-up", description = "Seconds of load that are checked but not timed.")
    int warmUp = 20;

    @Option(names = "--rate", description = "Queries a second, from all clients together.")
    double rate = 5;

    @Option(names = "--clients", description = "Each is a user of its own.")
    int clients = 300;

    @Option(names = "--scale", description = "1 is a million accounts and ten million orders.")
    double scale = 1;

    @Option(names = "--seed", description = "Of the schedule and the keys.")
    long seed = RandomGenerator.getDefault().nextInt(1, 1_000_000);

    @Option(
            names = "--model",
            description =
                    "Read this model of `weft bench desk` or the like, once it has a version. Over 256 MB, a small one is scored in its place.")
    String model;

    @Option(names = "--width", description = "Without --model: of the 11 hidden layers of the model to train.")
    int width = 1024;

    /**
     * This shows what analysts and training cost each other, and gains nothing else. It is off because it starts and
     * stops a job, and takes three measurements in place of one. Turn it on to judge the quota. See
     * journal/analysts.md.
     */
    @Option(names = "--train", description = "Measure the analysts alone, training alone, and then both.")
    boolean train;

    /**
     * This finds the cluster's capacity, and gains nothing else. It is off because the usual run measures one fixed
     * rate. Turn it on to compare builds, as journal/tasks-without-http.md does.
     */
    @Option(
            names = "--find-rate",
            description = "Raise the rate until the lookups' p99 passes 1 s, with --seconds at each.")
    boolean findRate;

    @Option(names = "--aggregate", description = "Only time a trivial aggregate over this table of generate_examples.")
    String aggregated;

    @Option(names = "--prepare", description = "Only make the tables and the small model.")
    boolean prepareOnly;

    @Option(
            names = "--sick",
            description =
                    "Measure beside a job, first healthy and then with each such fault of one node: slow-reads, slow-syncs, pauses, frozen, or a shell command that does harm until it is ended.")
    List<String> sicknesses = List.of();

    @Option(names = "--victim", description = "With --server and --sick: the process id of a node on this machine.")
    String victim = "";

    private final List<Report> reports = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        if (servers != null) {
            return run();
        }
        try (LocalCluster cluster = LocalCluster.of(workers + 1)
                .gateways(1)
                .dedicatedGateways()
                .memory("3G")
                .start()) {
            servers = List.of(cluster.server(0));
            train = true;
            victim = String.valueOf(cluster.node(workers).pid());
            return run();
        }
    }

    private int run() throws InterruptedException {
        try (Sql sql = Sql.connect(Client.url(servers.getFirst()), "bench");
                Client observer = new Client("bench", servers, servers.size() - 1)) {
            if (aggregated != null) {
                return aggregate(sql);
            }
            Shop shop = new Shop(scale);
            shop.prepare(sql);
            Trainee small = Trainee.create(sql, observer, 2, 64, 256);
            if (prepareOnly) {
                return 0;
            }
            Trainee trainee = model != null
                    ? new Trainee(observer, model)
                    : train ? Trainee.create(sql, observer, 11, width, 2048) : small;
            Trainee scored = trainee.awaitBytes() <= SCORED_BYTES_MAX ? trainee : small;
            print(
                    "%d clients, %.1f queries/s, scale %s, seed %d; reading %s, scoring with %s",
                    clients, rate, scale, seed, trainee.name(), scored.name());
            ModelQuestions questions = new ModelQuestions(sql, trainee.name(), scored.name(), observer::rows);
            try (Crowd crowd = new Crowd(servers, clients, shop, questions, seed)) {
                measure(crowd, trainee);
            }
            return reports.stream().anyMatch(report -> report.count(Verdict.WRONG) > 0) ? 1 : 0;
        }
    }

    private void measure(Crowd crowd, Trainee trainee) throws InterruptedException {
        reports.add(crowd.run(rate, warmUp, true));
        if (!sicknesses.isEmpty()) {
            measureSicknesses(crowd, trainee);
            return;
        }
        if (!train) {
            long first = trainee.iteration();
            load(crowd, "analysts");
            long last = trainee.iteration();
            if (last > first) {
                print(
                        "training meanwhile, iterations %d to %d: %.1f samples/s",
                        first + 1, last, trainee.samplesPerSecond(first, last));
            }
            return;
        }
        Report idle = phase(crowd, "without training", rate, true);
        trainee.startTraining();
        long alone = trainee.iteration();
        Report busy;
        long shared;
        long end;
        try {
            Thread.sleep(Duration.ofSeconds(seconds / 2));
            shared = trainee.iteration();
            busy = phase(crowd, "while training", rate, true);
            end = trainee.iteration();
            if (findRate) {
                findRate(crowd);
            }
        } finally {
            trainee.stopTraining();
        }
        for (Kind kind : Kind.values()) {
            print("%s: p99 is %.2f times that without training", Report.words(kind), busy.p99(kind) / idle.p99(kind));
        }
        double before = trainee.samplesPerSecond(alone, shared);
        double during = trainee.samplesPerSecond(shared, end);
        print(
                "training: %.1f samples/s alone, %.1f beside the analysts: %.0f%%",
                before, during, 100 * during / before);
    }

    private void measureSicknesses(Crowd crowd, Trainee trainee) {
        if (train) {
            trainee.startTraining();
        }
        try (var progress = new Progress(trainee)) {
            Report healthy = phaseBeside(progress, crowd, "healthy");
            for (String sickness : sicknesses) {
                try (var _ = new Sickness(sickness, victim)) {
                    Report onset = crowd.run(rate, SETTLING_SECONDS, false);
                    onset.print("onset of " + sickness);
                    reports.add(onset);
                    print("verdicts: %s", trainee.client().rows(UNWELL));
                    Report sick = phaseBeside(progress, crowd, sickness);
                    for (Kind kind : Kind.values()) {
                        print(
                                "%s: p99 is %.2f times the healthy one",
                                Report.words(kind), sick.p99(kind) / healthy.p99(kind));
                    }
                }
                Await.until(
                        "the node is well again",
                        () -> trainee.client().rows(UNWELL).isEmpty());
                reports.add(crowd.run(rate, SETTLING_SECONDS, false));
            }
        } finally {
            if (train) {
                trainee.stopTraining();
            }
        }
    }

    private Report phaseBeside(Progress progress, Crowd crowd, String title) {
        long first = progress.iteration();
        long start = System.nanoTime();
        Report report = phase(crowd, title, rate, false);
        print("training: %.2f iterations/s", (progress.iteration() - first) / ((System.nanoTime() - start) / 1e9));
        return report;
    }

    private void load(Crowd crowd, String title) {
        if (findRate) {
            findRate(crowd);
        } else {
            phase(crowd, title, rate, true);
        }
    }

    /**
     * Finds the highest rate that holds, without bursts. It doubles the rate until that fails, and then halves the gap.
     */
    private void findRate(Crowd crowd) {
        double held = 0;
        double failed = rate;
        while (holds(crowd, failed)) {
            held = failed;
            failed *= 2;
        }
        for (int step = 0; step < RATE_REFINEMENTS; step++) {
            double middle = (held + failed) / 2;
            if (holds(crowd, middle)) {
                held = middle;
            } else {
                failed = middle;
            }
        }
        print("%nthe lookups' p99 stays under 1 s at %.1f queries/s, and not at %.1f", held, failed);
    }

    private boolean holds(Crowd crowd, double perSecond) {
        return phase(crowd, perSecond + " queries/s", perSecond, false).p99(Kind.LOOKUP) < 1;
    }

    private Report phase(Crowd crowd, String title, double perSecond, boolean bursts) {
        Report report = crowd.run(perSecond, seconds, bursts);
        report.print(title);
        reports.add(report);
        return report;
    }

    /**
     * Times an aggregate. The ids run from 1, so their sum is known, and the text differs each time, so that no answer
     * can be reused.
     */
    private int aggregate(Sql sql) {
        double[] times = new double[AGGREGATES];
        for (int round = 0; round < AGGREGATES; round++) {
            long start = System.nanoTime();
            List<Object> row = sql.rows("SELECT count(*), sum(id) + %d FROM %s".formatted(round, aggregated))
                    .getFirst();
            times[round] = (System.nanoTime() - start) / 1e9;
            long rows = (Long) row.getFirst();
            if (!row.get(1).equals(rows * (rows + 1) / 2 + round)) {
                print("WRONG: %s", row);
                return 1;
            }
        }
        print(
                "aggregate, ms in turn: %s",
                IntStream.range(0, AGGREGATES)
                        .mapToObj(round -> Math.round(1000 * times[round]))
                        .toList());
        Arrays.sort(times);
        print("median %.0f ms", 1000 * Report.percentile(times, 50));
        return 0;
    }
}
