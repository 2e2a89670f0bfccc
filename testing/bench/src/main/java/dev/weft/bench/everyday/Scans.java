package dev.weft.bench.everyday;

import dev.weft.bench.workload.Tpch;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** One analyst's queries over whole tables. */
final class Scans {
    private static final int FILES_PER_INSERT = 2000;

    private Scans() {}

    static Row tpch(Site site, Peers peers) {
        Tpch.TABLES.forEach(site::table);
        List<List<String>> queries = IntStream.rangeClosed(1, Tpch.QUERIES)
                .mapToObj(Tpch::statements)
                .toList();
        List<Object> given = new ArrayList<>();
        Times times = site.time(_ -> queries.forEach(
                query -> given.add(query.stream().map(site.sql()::rows).toList().getLast())));

        List<String> views = Tpch.TABLES.stream()
                .map(table -> "CREATE VIEW %s AS FROM '%s'".formatted(table, site.unloaded(table, "parquet")))
                .toList();
        Optional<Peers.Report> peer = peers.duckDb(views, queries);
        var answers = new Answers();
        peer.ifPresent(report -> {
            for (int index = 0; index < given.size(); index++) {
                int query = index % Tpch.QUERIES;
                answers.compare(
                        "query " + (query + 1),
                        given.get(index),
                        report.answers().get(query));
            }
        });
        return Row.beside(
                "TPC-H at scale " + site.scale() + ", warm", times, "DuckDB", peer.map(Peers.Report::times), answers);
    }

    /** Each partition has one file of two rows, so no merge can make them fewer. */
    static Row count(Site site, int files) {
        Sql sql = site.sql();
        String table = "files_" + files;
        sql.execute(
                "CREATE TABLE IF NOT EXISTS %s (part bigint, id bigint, x double) WITH (partitioned_by = ARRAY['part'])"
                        .formatted(table));
        long present = sql.longValue("SELECT count(*) FROM \"%s$files\"".formatted(table));
        for (long first = present; first < files; first += FILES_PER_INSERT) {
            sql.execute("""
                    INSERT INTO %s SELECT part, part * 2 + half, sin(part)
                    FROM UNNEST(sequence(%d, %d)) AS parts(part), UNNEST(ARRAY[0, 1]) AS halves(half)""".formatted(table, first, Math.min(files, first + FILES_PER_INSERT) - 1));
        }
        var answers = new Answers();
        Times times = site.time(_ -> answers.compare("count", sql.value("SELECT count(*) FROM " + table), 2L * files));
        return Row.alone(String.format(Locale.ROOT, "`count(*)` over %,d files", files), times.toString(), answers);
    }
}
