package dev.weft.bench;

import dev.weft.harness.Sql;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reports how evenly a job's traffic fell on its nodes, and how large the version is that it left. */
final class Spread {
    /** What each node sent and received in an iteration. */
    private static final String MOVED = """
            SELECT count(*), max(bytes), avg(bytes) FROM (
                SELECT sum(bytes_per_iteration) AS bytes
                FROM system.traffic CROSS JOIN UNNEST(ARRAY[sender, receiver]) AS ends(node)
                WHERE model = '%s' GROUP BY node)""";

    private Spread() {}

    static void report(Sql sql, String model, Map<String, Object> figures) {
        long versionBytes = sql.longValue("SELECT max_by(bytes, version) FROM " + model + ".versions");
        figures.put("version_bytes", versionBytes);
        System.out.printf(Locale.ROOT, "the last version has %.2f GB%n", versionBytes / 1e9);
        List<Object> moved = sql.rows(MOVED.formatted(model)).getFirst();
        if (moved.get(1) instanceof Double most && moved.get(2) instanceof Double mean) {
            figures.put("busiest_node_bytes_over_mean", most / mean);
            System.out.printf(
                    Locale.ROOT,
                    "the busiest of %s nodes moved %.1f MB an iteration, %.2f times the mean%n",
                    moved.getFirst(),
                    most / 1e6,
                    most / mean);
        }
    }
}
