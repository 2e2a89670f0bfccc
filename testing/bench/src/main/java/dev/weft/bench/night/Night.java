package dev.weft.bench.night;

import static java.util.stream.Collectors.joining;

import dev.weft.bench.analysts.SteadyLoad;
import dev.weft.bench.results.ResultFile;
import dev.weft.bench.workload.Freight;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import dev.weft.store.FileRef;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Trains {@code freight} in one long job beside analysts, appends, validation and faults, and compares its bits
 * with those of a {@link QuietRun}. It exits with 1 if they differ, if an answer was wrong, or if
 * something grew that should have stayed flat.
 */
@CommandLine.Command(
        name = "night",
        showDefaultValues = true,
        description = "Trains freight for hours under load and faults, and checks for leaks and for the same bits.")
public final class Night implements Callable<Integer> {
    private static final int NODES = 4;
    private static final int CLIENTS = 300;
    private static final double SHOP_SCALE = 0.05;
    private static final int TABLE_COPIES = 3;

    /** History keeps a row as it was appended, and as each merge wrote it. */
    private static final int WRITES_MAX = 5;

    /** A version also keeps the rest of its file's last block, its manifest, and its share of the manifests that join those. */
    private static final int BLOCKS_PER_VERSION = 3;

    /** What one statement may add to one gateway's audit log. */
    private static final double AUDIT_KILOBYTES_MAX = 0.8;

    /** The catalog's log is cut every 4,096 entries, and keeps 1,024 and the rest of their segment. */
    private static final int CATALOG_ENTRIES_MAX = 7000;

    private static final Duration READING_INTERVAL = Duration.ofMinutes(1);

    /** A reading does not wait out the pause of a node whose own memory is not judged. */
    private static final Duration MORTAL_PATIENCE = Duration.ofSeconds(2);

    private static final String BESIDE_THE_JOB = "resident_beside_the_job_kilobytes";
    private static final Pattern THIRD_COPY =
            Pattern.compile("Version (\\d+) of model 'freight' has three copies, after (\\d+) ms");

    /** What counts as flat, for a node's resident memory, live heap and direct buffers, and for the disk space that the clients' statements do not explain. */
    private static final double KILOBYTES_A_MINUTE_MAX = 500;

    /** What counts as flat for threads and open files, as a share of their early number. */
    private static final double COUNT_GROWTH_MAX = 0.1;

    @CommandLine.Spec
    CommandLine.Model.CommandSpec command;

    @Option(names = "--minutes", description = "How long the night lasts.")
    int minutes = 120;

    @Option(names = "--fault-every", description = "Seconds from one fault to the next.")
    int faultEvery = 240;

    @Option(names = "--rate", description = "The analysts' queries a second, beside one append a second.")
    double rate = 1;

    @Option(names = "--memory", description = "Of each of the four nodes.")
    String memory = "3G";

    @Option(names = "--threads", description = "Of each node. From three on, it has a large node's collector.")
    int threads = 1;

    @Option(
            names = "--millions",
            description = "Of shipments. There is a customer for every 20, and a lane for every 10.")
    double millions = 0.5;

    @Option(names = "--seed", description = "Of the data, the model, the analysts and the faults.")
    long seed = RandomGenerator.getDefault().nextInt(1, 1_000_000);

    @Option(
            names = "--quiet-cores",
            description = "Such as 4-7, for the quiet run. Without it, both runs share all cores.")
    String quietCores;

    @CommandLine.Mixin
    ResultFile resultFile;

    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final List<String> broken = new CopyOnWriteArrayList<>();
    private final Gauges gauges = new Gauges();
    private final VersionFiles versionFiles = new VersionFiles();
    private final Map<Long, Long> thirdCopyMillisByVersion = new TreeMap<>();
    private final List<Long> comparedVersions = new ArrayList<>();
    private volatile Bits lastSeen;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        Freight freight = new Freight(millions, (long) (millions * 50_000), (long) (millions * 100_000), seed);
        figures.put("seed", seed);
        try (QuietRun quiet = new QuietRun(quietCores, sql -> prepare(sql, freight));
                LocalCluster cluster = LocalCluster.of(NODES)
                        .threads(threads)
                        .memory(memory)
                        .options("--retention", "1d")
                        .start()) {
            print("seed %d; the nodes are in %s", seed, cluster.dir());
            runNight(cluster, freight, quiet);
            try (Sql sql = cluster.connect()) {
                judgeJob(sql);
                lastSeen = Bits.latest(sql);
            }
            judgeLeftovers(cluster);
            cluster.killAll();
            compare(lastSeen, quiet);
        }
        figures.put("version", lastSeen.version());
        figures.put("fingerprint", lastSeen.fingerprint());
        figures.put("versions_compared_with_quiet_run", comparedVersions);
        figures.put("broken", broken);
        figures.put("readings_every_seconds", READING_INTERVAL.toSeconds());
        figures.put("readings", gauges.readings());
        resultFile.write("night", command.commandLine(), figures);
        print(broken.isEmpty() ? "PASSED" : "FAILED");
        return broken.isEmpty() ? 0 : 1;
    }

    private void runNight(LocalCluster cluster, Freight freight, QuietRun quiet)
            throws InterruptedException, ExecutionException {
        List<URI> gateways =
                IntStream.range(0, cluster.gateways()).mapToObj(cluster::server).toList();
        try (Sql sql = cluster.connect()) {
            prepare(sql, freight);
            sql.execute("TRAIN MODEL freight TO VERSION 1");
            lastSeen = Bits.latest(sql);
            try (SteadyLoad load = new SteadyLoad(sql, gateways, CLIENTS, SHOP_SCALE, "freight", seed);
                    ExecutorService tasks = Executors.newCachedThreadPool()) {
                Instant end = Instant.now().plus(Duration.ofMinutes(minutes));
                sql.execute("TRAIN MODEL freight FOR INTERVAL '%d' MINUTE WITH (wait = false)".formatted(minutes));
                Future<List<String>> faults = tasks.submit(() -> disturb(cluster, end));
                Future<?> analysts = tasks.submit(() -> load.run(rate, 60 * minutes));
                Future<?> comparisons = tasks.submit(() -> follow(quiet, end));
                try {
                    for (Instant next = Instant.now(); next.isBefore(end); next = next.plus(READING_INTERVAL)) {
                        sleepUntil(next);
                        readResources(cluster);
                        appendAndReadTables(cluster, freight, load);
                    }
                } catch (RuntimeException e) {
                    // It would otherwise show only when the other tasks have ended, hours later.
                    print("the readings have stopped: %s", e);
                    tasks.shutdownNow();
                    throw e;
                }
                judgeGrowth(cluster);
                figures.put("faults", String.join("; ", faults.get()));
                analysts.get();
                comparisons.get();
                figures.put("analysts", load.report());
                judge(load.wrongAnswers() == 0, "%d of the analysts' answers were wrong", load.wrongAnswers());
            }
        }
    }

    /** Compares the bits about as often as there are faults. */
    private Void follow(QuietRun quiet, Instant end) throws InterruptedException {
        for (Instant next = Instant.now().plusSeconds(faultEvery);
                next.isBefore(end);
                next = next.plusSeconds(faultEvery)) {
            sleepUntil(next);
            if (Instant.now().isBefore(end)) {
                compare(lastSeen, quiet);
            }
        }
        return null;
    }

    private void compare(Bits disturbed, QuietRun quiet) {
        Bits undisturbed = quiet.trainTo(disturbed.version());
        comparedVersions.add(disturbed.version());
        judge(disturbed.equals(undisturbed), "the night gave %s, and the quiet run %s", disturbed, undisturbed);
    }

    private static void prepare(Sql sql, Freight freight) {
        freight.makeTables(sql);
        freight.createModel(sql, "holdout = 0.02");
    }

    private List<String> disturb(LocalCluster cluster, Instant end) throws InterruptedException {
        Faults faults = new Faults(cluster, seed);
        List<String> made = new ArrayList<>();
        for (Instant next = Instant.now().plusSeconds(faultEvery);
                next.plusSeconds(faultEvery / 2).isBefore(end);
                next = next.plusSeconds(faultEvery)) {
            sleepUntil(next);
            made.add(faults.strike());
            print("fault: %s", made.getLast());
        }
        return made;
    }

    private void readResources(LocalCluster cluster) {
        DiskUse allDisks = DiskUse.NONE;
        long blocks = 0;
        long examples = 0;
        versionFiles.forgetDisks();
        for (LocalNode node : cluster.nodes()) {
            THIRD_COPY
                    .matcher(node.log())
                    .results()
                    .forEach(copy ->
                            thirdCopyMillisByVersion.put(Long.valueOf(copy.group(1)), Long.valueOf(copy.group(2))));
            DiskUse disk = DiskUse.of(node.dir());
            allDisks = allDisks.plus(disk);
            versionFiles.lookAt(node.dir());
            print(
                    "%s: %d threads, %d open files, %d MB on disk, of which %d are unneeded and kept",
                    node,
                    read(node, "threads", LocalNode::threads),
                    read(node, "open_files", LocalNode::openFiles),
                    read(node, "disk_kilobytes", _ -> disk.all()) / 1000,
                    read(node, "kept_kilobytes", _ -> disk.kept()) / 1000);
            Map<MemoryPart, Long> parts = readMemory(node);
            blocks += parts.get(MemoryPart.JOB_BLOCKS);
            examples = Math.max(examples, parts.get(MemoryPart.JOB_EXAMPLES));
        }
        // The nodes divide the blocks among them, but each of them holds the same examples.
        gauges.add("job_kilobytes", blocks + examples);
        gauges.add("kept_kilobytes", allDisks.kept());
        gauges.add("disk_kilobytes", allDisks.all());
        gauges.add("catalog_kilobytes", allDisks.catalog());
        gauges.add("catalog_entries", allDisks.catalogEntries());
        gauges.add("audit_kilobytes", allDisks.audit());
        gauges.add("beside_logs_kilobytes", allDisks.besideTheLogs());
    }

    private Map<MemoryPart, Long> readMemory(LocalNode node) {
        Map<MemoryPart, Long> parts = MemoryPart.of(node, Faults.survives(node) ? Await.PATIENCE : MORTAL_PATIENCE);
        long resident = read(node, "resident_kilobytes", each -> each.residentBytes() / 1000);
        parts.forEach((part, kilobytes) -> gauges.add(node + "." + part.gauge(), kilobytes));
        gauges.add(node + "." + BESIDE_THE_JOB, resident - jobKilobytes(parts));
        print(
                "%s: %d MB resident; %s",
                node,
                resident / 1000,
                parts.entrySet().stream()
                        .map(part -> part.getKey().label() + " " + part.getValue() / 1000)
                        .collect(joining(", ")));
        return parts;
    }

    private static long jobKilobytes(Map<MemoryPart, Long> parts) {
        return parts.get(MemoryPart.JOB_BLOCKS) + parts.get(MemoryPart.JOB_EXAMPLES);
    }

    /** A node that is down reads as 0. */
    private long read(LocalNode node, String name, Function<LocalNode, Long> gauge) {
        long value;
        try {
            value = gauge.apply(node);
        } catch (UncheckedIOException | NoSuchElementException _) {
            value = 0;
        }
        gauges.add(node + "." + name, value);
        return value;
    }

    /** The job must not see these shipments, which the quiet run never gets. A fault may make one reading fail. */
    private void appendAndReadTables(LocalCluster cluster, Freight freight, SteadyLoad load) {
        try (Sql sql = cluster.connect()) {
            sql.execute("INSERT INTO freight_shipments SELECT * FROM %s LIMIT 1000"
                    .formatted(freight.generated("shipments")));
            long bytesMax = 0;
            for (UnaryOperator<String> table :
                    List.<UnaryOperator<String>>of(load::appendedTable, "\"freight_shipments%s\""::formatted)) {
                sql.column("SELECT file FROM " + table.apply("$files"))
                        .forEach(file -> versionFiles.add(FileRef.parse((String) file)));
                bytesMax += sql.longValue("SELECT %d * max(bytes) + %d * count(*) FROM %s"
                        .formatted(
                                WRITES_MAX, BLOCKS_PER_VERSION * VersionFiles.BLOCK_BYTES, table.apply("$versions")));
            }
            gauges.add("appended_tables_kilobytes", versionFiles.kilobytes());
            gauges.add("appended_tables_kilobytes_max", bytesMax / 1000);
            lastSeen = Bits.latest(sql);
            gauges.add("version", lastSeen.version());
        } catch (Sql.Failure e) {
            print("the tables could not be read this time: %s", e.getMessage());
        }
    }

    private void judgeGrowth(LocalCluster cluster) {
        double minutesApart = minutes / 2.0;
        Map<String, Object> growth = new LinkedHashMap<>();
        for (String name : gauges.readings().keySet()) {
            growth.put(name, List.of(gauges.early(name), gauges.late(name)));
        }
        figures.put("medians_of_second_and_last_quarter", growth);
        double jobRate = gauges.growth("job_kilobytes") / minutesApart;
        judge(jobRate <= KILOBYTES_A_MINUTE_MAX, "on all nodes together, the job grew by %.0f kB a minute", jobRate);
        for (LocalNode node : cluster.nodes().stream().filter(Faults::survives).toList()) {
            print(
                    "with its share of the job, %s's resident memory grew by %.0f kB a minute",
                    node, gauges.growth(node + ".resident_kilobytes") / minutesApart);
            // All that the job gained may lie on this node, so the two share one limit.
            double nodeRate = gauges.growth(node + "." + BESIDE_THE_JOB) / minutesApart + Math.max(0, jobRate);
            judge(
                    nodeRate <= KILOBYTES_A_MINUTE_MAX,
                    "with all that the job gained, %s.%s grew by %.0f a minute",
                    node,
                    BESIDE_THE_JOB,
                    nodeRate);
            for (String gauge : List.of(MemoryPart.LIVE_HEAP.gauge(), MemoryPart.DIRECT_BUFFERS.gauge())) {
                double memoryRate = gauges.growth(node + "." + gauge) / minutesApart;
                judge(memoryRate <= KILOBYTES_A_MINUTE_MAX, "%s.%s grew by %.0f a minute", node, gauge, memoryRate);
            }
            for (String name : List.of(node + ".threads", node + ".open_files")) {
                judge(
                        gauges.growth(name) <= COUNT_GROWTH_MAX * gauges.early(name),
                        "%s went from %d to %d",
                        name,
                        gauges.early(name),
                        gauges.late(name));
            }
        }
        judgeDisks(cluster.gateways(), minutesApart);
    }

    /** A node's share of the job comes and goes, so it is left out of the node's growth. None of it may outlast the job. */
    private void judgeLeftovers(LocalCluster cluster) throws InterruptedException {
        Thread.sleep(READING_INTERVAL);
        for (LocalNode node : cluster.nodes()) {
            Map<MemoryPart, Long> parts = MemoryPart.of(node, Await.PATIENCE);
            judge(
                    parts.get(MemoryPart.HEAP) > 0 && jobKilobytes(parts) == 0,
                    "a minute after the job, %s held %d kB for it",
                    node,
                    jobKilobytes(parts));
        }
    }

    /**
     * Appends explain the files of their versions, up to what those should take, and statements their lines in the audit log.
     * The catalog's log grows until it
     * is cut, so it counts by how much higher it gets in the second half of the night than in the first. That can understate its
     * growth by half, so it must also be cut in time.
     */
    private void judgeDisks(int gateways, double minutesApart) {
        double diskRate =
                (gauges.growth("beside_logs_kilobytes") + gauges.riseOfPeak("catalog_kilobytes")) / minutesApart;
        double appendRate = TABLE_COPIES
                * Math.min(gauges.growth("appended_tables_kilobytes"), gauges.growth("appended_tables_kilobytes_max"))
                / minutesApart;
        judge(
                diskRate - appendRate <= KILOBYTES_A_MINUTE_MAX,
                "beside the audit log, the disks grew by %.0f kB a minute, of which appends explain %.0f",
                diskRate,
                appendRate);
        double auditRate = gauges.growth("audit_kilobytes") / minutesApart;
        double statementRate = gateways * 60 * (rate + 1) * AUDIT_KILOBYTES_MAX;
        judge(
                auditRate <= statementRate,
                "the audit log grew by %.0f kB a minute, and statements explain up to %.0f",
                auditRate,
                statementRate);
        long entries = Collections.max(gauges.readings().get("catalog_entries"));
        judge(entries <= CATALOG_ENTRIES_MAX, "the catalog's log held up to %d entries in closed segments", entries);
    }

    private void judgeJob(Sql sql) {
        String job = " FROM system.jobs WHERE model = 'freight' ORDER BY started_at DESC LIMIT 1";
        Await.until("the job has ended", () -> sql.value("SELECT ended_at" + job) != null);
        List<Object> outcome = sql.rows("SELECT state, error, attempt, published, holdout_loss" + job)
                .getFirst();
        judge(
                outcome.getFirst().equals("finished"),
                "the job's state, error, attempts, publication and loss are %s",
                outcome);
        figures.put("attempts", outcome.get(2));
        figures.put("held_out_checks", sql.longValue("SELECT count(holdout_loss) FROM freight.history"));
        figures.put("version_bytes", sql.longValue("SELECT max_by(bytes, version) FROM freight.versions"));
        figures.put("third_copy_millis_by_version", thirdCopyMillisByVersion);
    }

    private void judge(boolean holds, String format, Object... arguments) {
        String finding = String.format(Locale.ROOT, format, arguments);
        print("%s: %s", holds ? "ok" : "BROKEN", finding);
        if (!holds) {
            broken.add(finding);
        }
    }

    private static void sleepUntil(Instant time) throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), time));
    }

    private static void print(String format, Object... arguments) {
        System.out.printf(
                Locale.ROOT, "%tT %s%n", System.currentTimeMillis(), String.format(Locale.ROOT, format, arguments));
    }
}
