package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;

import dev.weft.bench.analysts.Client;
import dev.weft.bench.results.ResultFile;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What each way of reading a source costs the workers, over a query that only sums its columns. The tables are those of {@link Estate}. */
@CommandLine.Command(
        name = "source",
        showDefaultValues = true,
        description = "The bytes and the time that a fit and a job take to read a large join, also under restarts.")
public final class SourceReads implements Callable<Integer> {
    private static final int BATCH = 256;
    private static final Duration PATIENCE = Duration.ofHours(1);

    /** A worker that reads less in a second has finished merging and copying, and only checks its files and links. */
    private static final double QUIET_BYTES = 5e6;

    private static final Duration IDLE_LOOK = Duration.ofSeconds(2);

    private static final String PLAIN =
            "SELECT shipped_at, carrier, service, weight_kg, pieces, distance_km, declared_value, damaged FROM estate.shipments";
    private static final String PLAIN_PASS = """
            SELECT sum(millisecond(shipped_at) + length(carrier) + length(service) + weight_kg + pieces + distance_km + declared_value
                + IF(damaged, 1, 0)) FROM estate.shipments""";

    enum Case {
        FIT,
        TRAIN,
        EPOCHS,
        REFIT,
        NO_ID,
        WEIGHTS,
        RESTARTS,
        LEADER
    }

    @Parameters(paramLabel = "CASE", description = "${COMPLETION-CANDIDATES}. The last two need a local cluster.")
    List<Case> cases = List.of(Case.values());

    @Option(names = "--server", split = ",", description = "The gateways' URLs. Without it, nodes are started here.")
    List<URI> servers = List.of();

    @Option(names = "--workers", description = "One-core workers of a local cluster, beside its three gateways.")
    int workers = 3;

    @Option(names = "--memory", description = "Of each local node.")
    String memory = "1G";

    @Option(names = "--gigabytes", description = "Of the tables on each worker, with copies.")
    double gigabytes = 4;

    @Option(names = "--days", description = "Over about how many those are spread. The last twelfth is held out.")
    int days = 12;

    @Option(names = "--share", description = "Of the source's rows, that a job trains on.")
    double share = 0.0025;

    @Option(names = "--slowness", description = "RESTARTS: sines for each reading, so that a scan outlasts several.")
    int slowness = 600;

    @Option(names = "--repeats", description = "Of each case.")
    int repeats = 3;

    @Option(names = "--seed", description = "Of new tables and the models.")
    long seed = RandomGenerator.getDefault().nextInt(1, 1_000_000);

    @CommandLine.Mixin
    ResultFile resultFile = new ResultFile();

    @CommandLine.Spec
    @SuppressWarnings("NullAway.Init") // Picocli sets it.
    CommandLine.Model.CommandSpec command;

    private record Cost(double seconds, Meters.Use use) {}

    @Override
    public Integer call() {
        if (!servers.isEmpty()) {
            return measure(servers, Optional.empty());
        }
        try (LocalCluster cluster = LocalCluster.of(3 + workers)
                .gateways(3)
                .dedicatedGateways()
                .threads(1)
                .memory(memory)
                .start()) {
            print("the cluster is in %s, and serves at %s", cluster.dir(), cluster.server(0));
            return measure(IntStream.range(0, 3).mapToObj(cluster::server).toList(), Optional.of(cluster));
        }
    }

    private int measure(List<URI> urls, Optional<LocalCluster> local) {
        try (var gateways = new Gateways(urls);
                Client client = gateways.client("bench", 0)) {
            new Filling(gateways, client).fill(gigabytes * 1e9, days, seed, PATIENCE);
            var trials = new Trials(gateways, client);
            trials.create("night", "", Year.SOURCE);
            client.rows("TRAIN MODEL night TO VERSION 0");
            if (cases.contains(Case.RESTARTS) && local.isPresent()) {
                String slow =
                        "FROM estate.readings WHERE reduce(sequence(1, %d), shock_g, (s, k) -> sin(s), s -> s) < 2"
                                .formatted(slowness);
                trials.create("slow", "", Year.SOURCE.replace("FROM estate.readings", slow));
                client.rows("TRAIN MODEL slow TO VERSION 0");
            }
            for (int round = 0; round < repeats; round++) {
                cases.forEach(each -> trials.run(each, local));
            }
            resultFile.write("source", command.commandLine(), trials.figures);
            return trials.fingerprintsAgree ? 0 : 1;
        }
    }

    private final class Trials {
        final Map<String, Object> figures = new LinkedHashMap<>();
        boolean fingerprintsAgree = true;

        private final Gateways gateways;
        private final Client client;
        private final Meters meters;
        private final long made;
        private final long iterations;
        private double idleBytesASecond;
        private Optional<Object> fingerprint = Optional.empty();

        Trials(Gateways gateways, Client client) {
            this.gateways = gateways;
            this.client = client;
            meters = new Meters(client);
            made = Filling.days(client);
            iterations = (long) Math.ceil(share * made * Filling.year(client).perDay() / BATCH);
        }

        void run(Case which, Optional<LocalCluster> local) {
            switch (which) {
                case FIT -> compare(which, Year.PASS, () -> create("fitted", "", Year.SOURCE));
                case TRAIN -> compare(which, Year.PASS, () -> trainAfresh("night"));
                case EPOCHS -> {
                    cloneOf("night");
                    compare(which, Year.PASS, () -> execute("TRAIN MODEL tonight FOR " + share + " EPOCHS"));
                }
                case REFIT -> {
                    cloneOf("night");
                    compare(which, Year.PASS, () -> execute("ALTER MODEL tonight REFIT"));
                }
                case NO_ID -> {
                    execute(
                            "CREATE OR REPLACE MODEL plain WITH (label = 'damaged', holdout = 0.1, hidden = ARRAY[8], batch_size = %d) AS %s"
                                    .formatted(BATCH, PLAIN));
                    compare(which, PLAIN_PASS, () -> execute("TRAIN MODEL plain TO VERSION " + iterations));
                }
                case WEIGHTS -> {
                    create("weighted", ", sample_weight = 'pieces'", Year.SOURCE);
                    compare(which, Year.PASS, () -> execute("TRAIN MODEL weighted TO VERSION " + iterations));
                }
                case RESTARTS -> local.ifPresent(this::restartWorkers);
                case LEADER -> local.ifPresent(this::changeLeader);
            }
        }

        void create(String model, String options, String source) {
            String heldOut = "shipped_at >= " + Year.hour(24 * made - 2 * made);
            execute(
                    "CREATE OR REPLACE MODEL %s WITH (label = 'damaged', id = 'tracking_number', holdout = '%s', hidden = ARRAY[8], batch_size = %d, seed = %d%s) AS %s"
                            .formatted(model, heldOut.replace("'", "''"), BATCH, seed, options, source));
        }

        private void cloneOf(String model) {
            execute("DROP MODEL IF EXISTS tonight");
            execute("CREATE MODEL tonight CLONE " + model);
        }

        /** The network is so small that the job's time is that to its first iteration. */
        private void trainAfresh(String model) {
            cloneOf(model);
            execute("TRAIN MODEL tonight TO VERSION " + iterations);
            Object now = value("SELECT fingerprint FROM tonight.versions WHERE version = " + iterations);
            fingerprint = fingerprint.or(() -> Optional.of(now));
            if (!fingerprint.orElseThrow().equals(now)) {
                fingerprintsAgree = false;
                print("WRONG: the job ended with the fingerprint %s, and an earlier one with %s", now, fingerprint);
            }
        }

        private void restartWorkers(LocalCluster cluster) {
            Cost quiet = costOf(() -> trainAfresh("slow"));
            CompletableFuture<Cost> job = CompletableFuture.supplyAsync(() -> costNow(() -> trainAfresh("slow")));
            int restarts = 0;
            while (!job.isDone()) {
                restart(cluster, cluster.node(3 + restarts++ % workers));
            }
            // The meters miss what a worker used before its restart, so only the time counts.
            double seconds = job.join().seconds;
            print("RESTARTS, %d begun: %.2f times a quiet job (%.1f s)", restarts, seconds / quiet.seconds, seconds);
            record(Case.RESTARTS, seconds / quiet.seconds);
        }

        /** Each iteration is committed, so that the job outlasts the change. That moves many bytes, so the scans are counted instead. */
        private void changeLeader(LocalCluster cluster) {
            cloneOf("night");
            execute("TRAIN MODEL tonight FOR %d ITERATIONS WITH (commit_every = 1, wait = false)"
                    .formatted(Math.max(500, iterations)));
            await("SELECT count(*) > 0 FROM tonight.versions WHERE version > 0");
            String machine =
                    value("SELECT machine FROM system.nodes WHERE leader").toString();
            int leader = Integer.parseInt(machine.substring("node-".length()));
            long before = scansBegunBeside(leader, cluster);
            cluster.weft("away", machine).orThrow();
            Object handedOverAt = value("SELECT max(version) FROM tonight.versions");
            cluster.node(leader).stop();
            await("SELECT count(*) = count(ended_at) FROM system.jobs");
            long scans = scansBegunBeside(leader, cluster) - before;
            print(
                    "LEADER, changed at version %s of %s: %d more scans",
                    handedOverAt, value("SELECT max(version) FROM tonight.versions"), scans);
            record(Case.LEADER, scans);
            cluster.startAll();
        }

        private static long scansBegunBeside(int leader, LocalCluster cluster) {
            return IntStream.range(0, cluster.gateways())
                    .filter(gateway -> gateway != leader)
                    .mapToLong(gateway -> cluster.node(gateway)
                            .log()
                            .lines()
                            .filter(line -> line.contains("Spooled ") || line.contains("Reading a source"))
                            .count())
                    .sum();
        }

        private void record(Case which, Object figure) {
            figures.put("%s_%d".formatted(which, figures.size()), figure);
        }

        private void restart(LocalCluster cluster, LocalNode node) {
            cluster.weft("away", "node-" + node.index()).orThrow();
            node.stop();
            node.start();
            cluster.awaitHealthy();
        }

        private void await(String condition) {
            Await.until(condition, PATIENCE, () -> (Boolean) value(condition));
        }

        private void compare(Case which, String pass, Runnable work) {
            Cost ofPass = costOf(() -> execute(pass));
            note(which + ", over the query", which, costOf(work), ofPass);
        }

        private void note(String what, Case which, Cost cost, Cost measure) {
            List<Double> ratios = List.of(
                    cost.use.bytes() / measure.use.bytes(),
                    cost.use.coreSeconds() / measure.use.coreSeconds(),
                    cost.seconds / measure.seconds);
            print(
                    "%-40s bytes %5.2f (%.0f MB), processor %5.2f (%.1f s), time %5.2f (%.1f s)",
                    what,
                    ratios.get(0),
                    cost.use.bytes() / 1e6,
                    ratios.get(1),
                    cost.use.coreSeconds(),
                    ratios.get(2),
                    cost.seconds);
            record(which, ratios);
        }

        private Cost costOf(Runnable work) {
            do {
                idleBytesASecond = 0;
                Cost idle = costNow(() -> LockSupport.parkNanos(IDLE_LOOK.toNanos()));
                idleBytesASecond = idle.use.bytes() / idle.seconds;
            } while (idleBytesASecond > QUIET_BYTES * meters.workers());
            return costNow(work);
        }

        /** What idle workers would have read meanwhile is left out. */
        private Cost costNow(Runnable work) {
            Meters.Use before = meters.read();
            long start = System.nanoTime();
            work.run();
            double seconds = (System.nanoTime() - start) / 1e9;
            return new Cost(
                    seconds, meters.read().minus(before).minus(new Meters.Use(0, idleBytesASecond * seconds, 0)));
        }

        private Object value(String query) {
            return Gateways.persist("A look at the job", () -> client.rows(query))
                    .getFirst()
                    .getFirst();
        }

        private void execute(String statement) {
            try (Sql sql = gateways.connect()) {
                sql.run(statement);
            }
        }
    }
}
