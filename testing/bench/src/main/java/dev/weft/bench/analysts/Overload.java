package dev.weft.bench.analysts;

import static dev.weft.bench.analysts.Report.print;

import dev.weft.bench.analysts.Outcome.Advice;
import dev.weft.bench.analysts.Outcome.Verdict;
import dev.weft.bench.analysts.Question.Kind;
import dev.weft.bench.results.ResultFile;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Offers a training cluster several times the load that it can serve, and reports what becomes of its users and its job. */
@CommandLine.Command(
        name = "overload",
        showDefaultValues = true,
        description = "Joins, scorings and bursts at 1, 3 and 10 times capacity, beside lookups and training.")
public final class Overload implements Callable<Integer> {
    private static final int CROWD = 300;
    private static final int MODEST_USERS = 20;
    private static final double LOOKUPS_A_SECOND = 5;
    private static final int BURST_EVERY_SECONDS = 40;
    private static final int RECOVERY_SECONDS = 10;

    /** More than a gateway of four cores runs at once. */
    private static final int PROBING_CLIENTS_EACH = 16;

    /** The nodes count as warm once a probe finds less than this many times what the one before it found. */
    private static final double STILL_WARMING = 1.05;

    private static final int PROBES_MAX = 8;

    @Option(names = "--server", split = ",", description = "The gateways' URLs. Without it, nodes are started here.")
    List<URI> servers;

    @Option(names = "--nodes", description = "Of a local cluster, with one thread each.")
    int nodes = 4;

    /**
     * In one trial with a dedicated gateway, training kept 64% of its speed, against 44% with three that train. It is
     * off as it is for a node. Turn it on to measure a large cluster's shape. See journal/admission.md.
     */
    @Option(names = "--dedicated", description = "One local gateway that does not train, instead of three that do.")
    boolean dedicated;

    /**
     * Pinning gives truer figures, and no speed: nodes that are not pinned flatter gateways that train. It is off
     * because it needs a core for each node. Turn it on where the machine has those to spare. See journal/admission.md.
     */
    @Option(names = "--pin", description = "Give each local node one core of its own.")
    boolean pin;

    @Option(names = "--memory", description = "Of each local node.")
    String memory = "4G";

    @Option(
            names = "--seconds",
            description = "At each load. A probe of capacity gets a quarter of that, and a quiet phase half.")
    int seconds = 120;

    @Option(names = "--loads", split = ",", description = "As multiples of the capacity.")
    List<Double> loads = List.of(1.0, 3.0, 10.0);

    @Option(
            names = "--rate",
            description = "Take this many joins and scorings a second for the capacity, instead of measuring it.")
    double capacity;

    @Option(names = "--scale", description = "1 is a million accounts and ten million orders.")
    double scale = 0.1;

    @Option(names = "--model", description = "Train this model of `weft bench desk` or the like.")
    String model;

    @Option(names = "--width", description = "Without --model: of the 11 hidden layers of the model to train.")
    int width = 512;

    @Option(names = "--seed", description = "Of the schedule and the keys.")
    long seed = 1;

    @CommandLine.Mixin
    ResultFile resultFile;

    @CommandLine.Spec
    CommandLine.Model.CommandSpec command;

    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final Set<Object> leaders = ConcurrentHashMap.newKeySet();
    private final List<Outcome> all = Collections.synchronizedList(new ArrayList<>());
    private Random random;
    private Shop shop;
    private ModelQuestions scorings;
    private Trainee trainee;
    private List<Client> crowd;
    private List<Client> modest;

    private record Arrival(double second, Client client, Supplier<Question> question) {}

    /** The latencies are in seconds. That of the lookups counts a refusal as infinite, and that of the others only answers. */
    private record Phase(
            String name,
            double offered,
            double served,
            long refused,
            double refusalP99,
            double servedP50,
            double lookupP50,
            double lookupP99,
            long openAfterwards,
            double iterationsPerSecond) {}

    @Override
    public Integer call() {
        if (servers != null) {
            return run();
        }
        LocalCluster.Builder builder = LocalCluster.of(nodes).memory(memory);
        builder = dedicated ? builder.gateways(1).dedicatedGateways() : builder.gateways(3);
        try (LocalCluster cluster = (pin ? builder.coresPerNode(1) : builder.threads(1)).start()) {
            servers = IntStream.range(0, cluster.gateways())
                    .mapToObj(cluster::server)
                    .toList();
            return run();
        }
    }

    private int run() {
        try (Sql sql = Sql.connect(Client.url(servers.getFirst()), "admin");
                Client admin = new Client("admin", servers, 0)) {
            random = new Random(seed);
            shop = new Shop(scale);
            shop.prepare(sql);
            Trainee small = Trainee.create(sql, admin, 2, 64, 256);
            trainee = model != null ? new Trainee(admin, model) : Trainee.create(sql, admin, 11, width, 1024);
            // A second query for each answer would be a load of its own, so only the answers' shape is checked.
            scorings = new ModelQuestions(sql, small.name(), small.name(), _ -> {
                throw new Question.Unverifiable(null);
            });
            crowd = clients("analyst", CROWD);
            modest = clients("modest", MODEST_USERS);
            // Beside training, a node would need many minutes to compile the queries' code, and its capacity would rise
            // all that time.
            print("capacity without training, on cold nodes: %.1f", probeCapacity());
            print("capacity without training: %.1f", probeCapacity());
            trainee.startTraining();
            try (var progress = new Progress(trainee)) {
                return measure(progress);
            } finally {
                trainee.stopTraining();
            }
        }
    }

    private int measure(Progress progress) {
        long attempt = attempt();
        double measured = warmCapacity();
        capacity = capacity > 0 ? capacity : measured;
        print(
                "capacity while training: %.1f joins and scorings a second; offering multiples of %.1f",
                measured, capacity);
        pause(RECOVERY_SECONDS);
        List<Function<Progress, Phase>> ended = new ArrayList<>();
        ended.add(phase("before", capacity / 10, seconds / 2, false));
        loads.forEach(load -> ended.add(phase(load + " x", load * capacity, seconds, true)));
        ended.add(phase("after", capacity / 10, seconds / 4, false));
        long idleFrom = System.nanoTime();
        pause(seconds / 2);
        double alone = progress.iterationsPerSecond(idleFrom, System.nanoTime());
        long newAttempts = attempt() - attempt;
        List<Phase> phases = ended.stream().map(each -> each.apply(progress)).toList();
        List<Phase> loaded = phases.subList(1, phases.size() - 1);
        printTable(phases);

        Report report = new Report(all);
        long unadvised = report.failed().stream()
                .filter(each -> each.failure().orElseThrow().advice() != Advice.SAID_TO_RETRY)
                .count();
        DoubleSummaryStatistics served =
                loaded.stream().mapToDouble(Phase::served).summaryStatistics();
        double lookupP99 = loaded.stream().mapToDouble(Phase::lookupP99).max().orElseThrow();
        double training =
                loaded.stream().mapToDouble(Phase::iterationsPerSecond).min().orElseThrow();
        print(
                "%nthroughput keeps %.0f%% of its best, and the lookups' p99 is at most %.2f s",
                100 * served.getMin() / served.getMax(), lookupP99);
        print(
                "training keeps %.0f%% of its speed before the load, and %.0f%% of its %.3f/s with no queries at all",
                100 * training / phases.getFirst().iterationsPerSecond(), 100 * training / alone, alone);
        print(
                "%d new attempts, %d other leaders, %d wrong answers, %d errors that did not say to retry",
                newAttempts, leaders.size() - 1, report.count(Verdict.WRONG), unadvised);
        report.failed().stream()
                .collect(Collectors.groupingBy(
                        each -> each.failure().orElseThrow().message(), Collectors.counting()))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(5)
                .forEach(error -> print("%8d  %.160s", error.getValue(), error.getKey()));

        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("seconds", seconds);
        figures.put("capacity", capacity);
        figures.put("phases", phases);
        figures.put("iterations_per_second_alone", alone);
        figures.put("new_attempts", newAttempts);
        figures.put("other_leaders", leaders.size() - 1);
        figures.put("wrong_answers", report.count(Verdict.WRONG));
        resultFile.write("overload", command.commandLine(), figures);
        return report.count(Verdict.WRONG) > 0 ? 1 : 0;
    }

    /** Probes until the capacity has stopped rising. */
    private double warmCapacity() {
        double previous = 0;
        double latest = probeCapacity();
        for (int probes = 1; probes < PROBES_MAX && latest > STILL_WARMING * previous; probes++) {
            print("capacity while warming up: %.1f", latest);
            previous = latest;
            latest = probeCapacity();
        }
        return Math.max(previous, latest);
    }

    /** In a closed loop, where each client asks again as soon as it has its answer, or a second after a refusal. */
    private double probeCapacity() {
        long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds / 4);
        var served = new LongAdder();
        crowd.stream()
                .limit((long) PROBING_CLIENTS_EACH * servers.size())
                .map(client -> CompletableFuture.runAsync(
                        () -> {
                            while (System.nanoTime() < end) {
                                Outcome outcome = client.askOnce(heavyQuestion(), System.nanoTime());
                                served.add(outcome.failure().isEmpty() && System.nanoTime() < end ? 1 : 0);
                                pause(outcome.failure().isEmpty() ? 0 : 1);
                            }
                        },
                        threads))
                .toList()
                .forEach(CompletableFuture::join);
        return served.doubleValue() / (seconds / 4);
    }

    /**
     * In an open loop. Only answers within the phase count as served. A loaded phase is followed by ten quiet seconds. Training's
     * speed is known only when the last iteration has ended, for which the next phase must not wait.
     */
    private Function<Progress, Phase> phase(String name, double rate, int length, boolean loaded) {
        List<Arrival> schedule = schedule(rate, length, loaded);
        print("offering %s for %d s", name, length);
        long start = System.nanoTime();
        var served = new LongAdder();
        List<CompletableFuture<Outcome>> pending = new ArrayList<>();
        for (Arrival arrival : schedule) {
            long due = start + (long) (arrival.second() * 1e9);
            LockSupport.parkNanos(due - System.nanoTime());
            pending.add(CompletableFuture.supplyAsync(
                    () -> {
                        Outcome outcome =
                                arrival.client().askOnce(arrival.question().get(), due);
                        boolean counts = outcome.question().kind() != Kind.LOOKUP
                                && arrival.second() + outcome.latency() < length;
                        served.add(counts ? 1 : 0);
                        return outcome;
                    },
                    threads));
        }
        long end = System.nanoTime();
        pause(loaded ? RECOVERY_SECONDS : 0);
        long open =
                loaded ? pending.stream().filter(outcome -> !outcome.isDone()).count() : 0;
        List<Outcome> outcomes = pending.stream().map(CompletableFuture::join).toList();
        all.addAll(outcomes);
        Map<Boolean, List<Outcome>> isLookup = outcomes.stream()
                .collect(Collectors.partitioningBy(each -> each.question().kind() == Kind.LOOKUP));
        double[] lookups = sorted(isLookup.get(true).stream().mapToDouble(Outcome::latency));
        double[] refusals = sorted(isLookup.get(false).stream()
                .flatMap(each -> each.failure().stream())
                .mapToDouble(Outcome.Failure::seconds));
        double[] answers = sorted(
                isLookup.get(false).stream().mapToDouble(Outcome::latency).filter(Double::isFinite));
        return progress -> new Phase(
                name,
                isLookup.get(false).size() / (double) length,
                served.doubleValue() / length,
                refusals.length,
                Report.percentile(refusals, 99),
                Report.percentile(answers, 50),
                Report.percentile(lookups, 50),
                Report.percentile(lookups, 99),
                open,
                progress.iterationsPerSecond(start, end));
    }

    private static void printTable(List<Phase> phases) {
        print(
                "%n            offered   served  refused refusal p99  served p50  lookup p50  lookup p99  open later  training");
        for (Phase phase : phases) {
            print(
                    "%-10s %6.1f/s %6.1f/s %8d %9.2f s %9.2f s %9.2f s %9.2f s %11d %7.3f/s",
                    phase.name(),
                    phase.offered(),
                    phase.served(),
                    phase.refused(),
                    phase.refusalP99(),
                    phase.servedP50(),
                    phase.lookupP50(),
                    phase.lookupP99(),
                    phase.openAfterwards(),
                    phase.iterationsPerSecond());
        }
    }

    private List<Arrival> schedule(double rate, int length, boolean bursts) {
        List<Arrival> arrivals = new ArrayList<>();
        for (double at = 0; at < length; at += random.nextExponential() / rate) {
            arrivals.add(new Arrival(at, crowd.get(random.nextInt(CROWD)), this::heavyQuestion));
        }
        for (double at = 0; at < length; at += random.nextExponential() / LOOKUPS_A_SECOND) {
            arrivals.add(new Arrival(at, modest.get(random.nextInt(MODEST_USERS)), this::lightQuestion));
        }
        for (int at = Math.min(length, BURST_EVERY_SECONDS) / 2; bursts && at < length; at += BURST_EVERY_SECONDS) {
            for (Client client : crowd) {
                arrivals.add(new Arrival(at, client, () -> shop.smallJoin(random)));
            }
        }
        arrivals.sort(Comparator.comparingDouble(Arrival::second));
        return arrivals;
    }

    private Question heavyQuestion() {
        return random.nextInt(5) == 0 ? scorings.scoring(1 + random.nextLong(1_000_000)) : shop.smallJoin(random);
    }

    /** Mostly by key, and now and then from the model's tables or the system's. The last of those watches the leader. */
    private Question lightQuestion() {
        return switch (random.nextInt(10)) {
            case 0 ->
                new Question(
                        Kind.LOOKUP,
                        "versions",
                        "SELECT max(version) FROM %s.versions".formatted(trainee.name()),
                        rows -> rows.size() == 1);
            case 1, 2 ->
                new Question(Kind.LOOKUP, "nodes", "SELECT node_id FROM system.nodes WHERE leader", rows -> {
                    leaders.add(rows);
                    return true;
                });
            default -> shop.lookup(random);
        };
    }

    private long attempt() {
        String sql = "SELECT attempt FROM system.jobs WHERE model = '%s' ORDER BY started_at DESC LIMIT 1";
        return (Long)
                trainee.client().rows(sql.formatted(trainee.name())).getFirst().getFirst();
    }

    private List<Client> clients(String prefix, int count) {
        List<Client> clients = IntStream.range(0, count)
                .mapToObj(index -> new Client(prefix + index, servers, index))
                .toList();
        clients.forEach(client -> client.rows("SELECT 1"));
        return clients;
    }

    private static double[] sorted(DoubleStream values) {
        return values.sorted().toArray();
    }

    private static void pause(int seconds) {
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(seconds));
    }
}
