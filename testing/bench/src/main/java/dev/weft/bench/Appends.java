package dev.weft.bench;

import com.google.errorprone.annotations.FormatMethod;
import dev.weft.cluster.base.FanOut;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.File;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Compares a table that grew by small appends and corrections, and that nobody tended, with the same rows loaded at once. */
@CommandLine.Command(
        name = "appends",
        showDefaultValues = true,
        description = "Times scans and lookups after many small appends, against the same rows loaded at once.")
final class Appends implements Callable<Integer> {
    private static final int SENSORS = 100_000;
    private static final int WRITERS = 4;

    @Option(names = "--appends", description = "How many.")
    int appends = 20_000;

    @Option(names = "--rows", description = "In each append.")
    int rows = 200;

    @Option(names = "--buckets", description = "Of the table.")
    int buckets = 256;

    @Option(names = "--update-every", description = "Appends from one single-row update to the next.")
    int updateEvery = 100;

    @Option(names = "--seed", description = "Of the data, the updates and the lookups.")
    long seed = RandomGenerator.getDefault().nextInt(1, 1_000_000);

    /** The rows whose reading was set to zero. No row has the first number. */
    private final Set<Long> corrected = new ConcurrentSkipListSet<>(Set.of(-1L));

    @Override
    public Integer call() {
        try (LocalCluster cluster = LocalCluster.of(3)
                        .gateways(1)
                        .memory("3G")
                        .options("--retention", "1d")
                        .start();
                Sql sql = cluster.connect()) {
            String layout = "WITH (bucketed_by = ARRAY['sensor'], bucket_count = %d)".formatted(buckets);
            sql.execute("CREATE TABLE grown (seq BIGINT, sensor BIGINT, reading BIGINT) " + layout);
            long start = System.nanoTime();
            AtomicInteger next = new AtomicInteger();
            FanOut.run(IntStream.range(0, WRITERS).boxed().toList(), writer -> write(cluster, next, writer == 0));
            print(
                    "seed %d: %d appends and %d updates in %.0f s",
                    seed, appends, corrected.size() - 1, (System.nanoTime() - start) / 1e9);
            // The version before the last keeps the files that the table had while it grew.
            sql.execute("COMMENT ON TABLE grown IS 'complete'");
            String growing =
                    "grown FOR VERSION AS OF " + sql.longValue("SELECT max(version) - 1 FROM \"grown$versions\"");
            awaitRest(sql);
            long dataBytes = bytesEverWritten(cluster, "f");
            long manifestBytes = bytesEverWritten(cluster, "m");
            sql.execute("CREATE TABLE loaded %s AS SELECT seq, sensor, IF(seq IN (%s), 0, reading) reading FROM (%s)"
                    .formatted(
                            layout,
                            corrected.stream().map(String::valueOf).collect(Collectors.joining(", ")),
                            readings(0, (long) appends * rows)));
            List<Object> files = sql.rows("SELECT count(*), sum(bytes), max(writes) FROM \"grown$files\"")
                    .getFirst();
            print("%d files of %d bytes, whose rows were appended and merged in at most %d writes", files.toArray());
            print(
                    "with the updates' copies, data files took %.1f times those bytes, and manifests %.1f times",
                    (double) dataBytes / (long) files.get(1), (double) manifestBytes / (long) files.get(1));
            boolean right = compare(sql, "at rest", "grown");
            return compare(sql, "growing", growing) && right ? 0 : 1;
        }
    }

    private void write(LocalCluster cluster, AtomicInteger next, boolean updates) {
        var random = new SplittableRandom(seed);
        List<Integer> own = new ArrayList<>();
        try (Sql sql = cluster.connect()) {
            for (int append = next.getAndIncrement(); append < appends; append = next.getAndIncrement()) {
                sql.execute("INSERT INTO grown " + readings((long) append * rows, rows));
                own.add(append);
                if (updates && corrected.size() <= append / updateEvery) {
                    long row = (long) own.get(random.nextInt(own.size())) * rows + random.nextInt(rows);
                    sql.execute("UPDATE grown SET reading = 0 WHERE seq = %d AND sensor = %s"
                            .formatted(row, drawn(String.valueOf(row), 0, SENSORS)));
                    corrected.add(row);
                }
            }
        }
    }

    private String readings(long first, long count) {
        return "SELECT seq, %s sensor, %s reading FROM TABLE(sequence(start => %d, stop => %d)) t(seq)"
                .formatted(drawn("seq", 0, SENSORS), drawn("seq", 1, 1_000_000_000), first, first + count - 1);
    }

    private String drawn(String row, int column, int bound) {
        return "abs(from_big_endian_64(xxhash64(to_big_endian_64(%s + %d))) %% %d)"
                .formatted(row, (2 * seed + column) << 36, bound);
    }

    /** Waits until the files have been the same for longer than the merger takes to find a table at rest. */
    private static void awaitRest(Sql sql) {
        Object before;
        Object after = "";
        do {
            before = after;
            LockSupport.parkNanos(Duration.ofSeconds(25).toNanos());
            after = sql.value("SELECT to_hex(checksum(file)) FROM \"grown$files\"");
        } while (!after.equals(before));
    }

    /** Counts copies as one. Within the retention every file is still on some disk, needed or not. */
    private static long bytesEverWritten(LocalCluster cluster, String kind) {
        Map<String, Long> sizes = new HashMap<>();
        Deque<File> folders = new ArrayDeque<>(cluster.nodes().stream()
                .map(node -> node.dir().resolve("store").toFile())
                .toList());
        while (!folders.isEmpty()) {
            for (File file : Objects.requireNonNullElse(folders.pop().listFiles(), new File[0])) {
                if (file.isDirectory()) {
                    folders.add(file);
                } else if (file.getName().startsWith(kind + "-")) {
                    sizes.merge(file.getName(), file.length(), Math::max);
                }
            }
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Asks both tables in turn, and returns whether all their answers were the same. The first third of the turns warms up. */
    private boolean compare(Sql sql, String title, String table) {
        var random = new SplittableRandom(seed);
        boolean right = true;
        for (boolean lookup : List.of(false, true)) {
            int turns = lookup ? 300 : 30;
            double[][] millis = new double[2][turns];
            for (int turn = 0; turn < turns; turn++) {
                String filter = lookup ? " WHERE sensor = " + random.nextInt(SENSORS) : "";
                Set<Object> answers = new HashSet<>();
                for (int side : List.of(turn % 2, 1 - turn % 2)) {
                    // No two scans have the same text, so none is answered from an earlier one's result.
                    String query = "SELECT count(*), sum(seq), sum(sensor), sum(reading) FROM "
                            + (side == 0 ? table : "loaded") + (lookup ? filter : " WHERE reading <> " + (turn + 1));
                    long start = System.nanoTime();
                    answers.add(sql.rows(query));
                    millis[side][turn] = (System.nanoTime() - start) / 1e6;
                }
                right &= answers.size() == 1;
            }
            double grown = warmMedian(millis[0]);
            double loaded = warmMedian(millis[1]);
            print(
                    "%s, %s: %.1f ms against %.1f ms, %.2f times%s",
                    title, lookup ? "lookup" : "scan", grown, loaded, grown / loaded, right ? "" : "; WRONG ANSWERS");
        }
        return right;
    }

    private static double warmMedian(double[] millis) {
        double[] warm = Arrays.stream(millis).skip(millis.length / 3).sorted().toArray();
        return warm[warm.length / 2];
    }

    @FormatMethod
    private static void print(String format, Object... arguments) {
        System.out.println(String.format(Locale.ROOT, format, arguments));
    }
}
