package dev.weft.bench;

import static java.util.stream.Collectors.joining;

import dev.weft.bench.workload.Tpch;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Weft as a plain database. The same cluster's memory connector is the yardstick, since it reads no files. */
@Command(name = "sql", description = "Times start-up, loading and TPC-H on a local cluster, and reports idle memory.")
final class Queries implements Callable<Integer> {
    private static final Duration SETTLING = Duration.ofSeconds(60);
    private static final List<String> SCHEMAS = List.of("weft.main", "memory.default");

    @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
    int nodes = 5;

    @Option(names = "--scale", description = "Of TPC-H (default: ${DEFAULT-VALUE}).")
    String scale = "1";

    @Option(names = "--rounds", description = "Of all queries, after one to warm up (default: ${DEFAULT-VALUE}).")
    int rounds = 3;

    @Override
    public Integer call() throws InterruptedException {
        startAndIdle();
        try (LocalCluster cluster = LocalCluster.of(nodes)
                        .memory("8G")
                        .javaOptions("-Dweft.memory-catalog-size=1GB")
                        .start();
                Sql sql = cluster.connect()) {
            cluster.awaitHealthy();
            load(sql);
            compare(sql);
        }
        return 0;
    }

    /** Times the start of a cluster with the settings that a newcomer gets, and reports its idle memory. */
    private void startAndIdle() throws InterruptedException {
        long start = System.nanoTime();
        try (LocalCluster cluster = LocalCluster.start(nodes);
                Sql sql = cluster.connect()) {
            sql.run("SELECT count(*) FROM tpch.tiny.orders");
            print("%d nodes answer after %.1f s", nodes, secondsSince(start));
            Thread.sleep(SETTLING);
            String megabytes = cluster.nodes().stream()
                    .map(LocalNode::residentBytes)
                    .map(bytes -> String.valueOf(bytes / 1_000_000))
                    .collect(joining(", "));
            print("idle for %d s: %s MB resident", SETTLING.toSeconds(), megabytes);
        }
    }

    /** The stored tables are copied from the memory connector's, so that generating the rows is not timed. */
    private void load(Sql sql) {
        Tpch.TABLES.forEach(table ->
                sql.execute("CREATE TABLE memory.default.%s AS %s".formatted(table, Tpch.rowsOf(sql, table, scale))));
        long start = System.nanoTime();
        long rows = 0;
        for (String table : Tpch.TABLES) {
            rows += sql.execute("CREATE TABLE %s AS SELECT * FROM memory.default.%1$s".formatted(table));
        }
        double seconds = secondsSince(start);
        double textMegabytes = 1100 * Double.parseDouble(scale);
        print(
                "load: %,d rows in %.1f s; a node takes %.1f MB/s, counted as TPC-H's text (1.1 GB at scale 1)",
                rows, seconds, textMegabytes / seconds / nodes);
    }

    private void compare(Sql sql) {
        double[] totals = new double[SCHEMAS.size()];
        double[][][] seconds = new double[Tpch.QUERIES][SCHEMAS.size()][rounds];
        for (int round = -1; round < rounds; round++) {
            for (int query = 0; query < Tpch.QUERIES; query++) {
                for (int schema = 0; schema < SCHEMAS.size(); schema++) {
                    seconds[query][schema][Math.max(0, round)] = time(sql, SCHEMAS.get(schema), query + 1);
                }
            }
        }
        for (int query = 0; query < Tpch.QUERIES; query++) {
            double stored = median(seconds[query][0]);
            double memory = median(seconds[query][1]);
            print("query %2d: %.2f s stored, %.2f s in memory", query + 1, stored, memory);
            totals[0] += stored;
            totals[1] += memory;
        }
        print("TPC-H: %.1f s stored, %.1f s in memory: %.2f times", totals[0], totals[1], totals[0] / totals[1]);
    }

    private static double time(Sql sql, String schema, int query) {
        sql.execute("USE " + schema);
        long start = System.nanoTime();
        Tpch.statements(query).forEach(sql::run);
        return secondsSince(start);
    }

    private static double median(double[] values) {
        return Arrays.stream(values).sorted().toArray()[values.length / 2];
    }

    private static double secondsSince(long start) {
        return (System.nanoTime() - start) / 1e9;
    }

    private static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
