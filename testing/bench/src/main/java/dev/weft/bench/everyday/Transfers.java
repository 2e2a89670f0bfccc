package dev.weft.bench.everyday;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Whole commands that move TPC-H's orders, with their start. DuckDB writes one unsynced copy, and is running already. */
final class Transfers {
    private static final String FINGERPRINT = """
            SELECT count(*), checksum((o_orderkey, o_custkey, o_orderstatus, CAST(o_totalprice AS double), o_orderdate,
                o_orderpriority, o_clerk, CAST(o_shippriority AS bigint), o_comment)) FROM\s""";

    private Transfers() {}

    static Row load(Site site, Peers peers) {
        site.table("orders");
        Path csv = site.unloaded("orders", "csv");
        Times times = site.time(round -> site.weft("load", "copy_" + round, csv.toString()));
        var answers = new Answers();
        for (int round = 0; round <= site.rounds(); round++) {
            checkAndDrop(site, "copy_" + round, answers);
        }
        return Row.beside(
                "Loading CSV into a new table", times, "DuckDB", convert(site, peers, csv, "parquet"), answers);
    }

    /** Each round has a query of its own, so none finds the answer of an earlier one. */
    static Row unload(Site site, Peers peers, String format) {
        String query = "SELECT * FROM %s WHERE o_orderkey > -".formatted(site.table("orders"));
        List<Path> files = new ArrayList<>();
        Times times = site.time(round -> {
            files.add(site.file("unloaded-%d.%s".formatted(round, format)));
            site.weft(
                    "unload",
                    "--query",
                    query + System.nanoTime(),
                    files.getLast().toString());
        });
        var answers = new Answers();
        for (Path file : files) {
            site.weft("load", "copy_0", file.toString());
            file.toFile().delete();
            checkAndDrop(site, "copy_0", answers);
        }
        Optional<Times> peer = convert(site, peers, site.unloaded("orders", "parquet"), format);
        return Row.beside("Unloading to ." + format, times, "DuckDB", peer, answers);
    }

    static Row print(Site site) {
        String rows = " FROM %s WHERE o_orderkey <= 4000000".formatted(site.table("orders"));
        List<Object> expected =
                site.sql().rows("SELECT count(*), sum(o_orderkey)" + rows).getFirst();
        var answers = new Answers();
        Times times = site.time(_ -> {
            String query = "SELECT *%s AND o_orderkey > -%d".formatted(rows, System.nanoTime());
            var keys = site.weft("sql", "--format", "csv", "-e", query)
                    .out()
                    .lines()
                    .skip(1)
                    .mapToLong(line -> Long.parseLong(line, 0, line.indexOf(','), 10))
                    .summaryStatistics();
            answers.compare("keys", List.of(keys.getCount(), keys.getSum()), expected);
        });
        return Row.alone(
                String.format(Locale.ROOT, "`weft sql` printing %,d rows", (Long) expected.getFirst()),
                times.toString(),
                answers);
    }

    private static void checkAndDrop(Site site, String copy, Answers answers) {
        answers.compare(copy, fingerprint(site, copy), fingerprint(site, site.table("orders")));
        site.sql().execute("DROP TABLE " + copy);
    }

    private static Object fingerprint(Site site, String table) {
        return site.sql().rows("SELECT n, to_hex(bits) FROM (%s) AS t(n, bits)".formatted(FINGERPRINT + table));
    }

    private static Optional<Times> convert(Site site, Peers peers, Path from, String format) {
        Path to = site.file("converted." + format);
        Optional<Peers.Report> report =
                peers.duckDb(List.of(), List.of(List.of("COPY (FROM '%s') TO '%s'".formatted(from, to))));
        to.toFile().delete();
        return report.map(Peers.Report::times);
    }
}
