package dev.weft.bench.everyday;

import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** How large a copy of the readings is, and how well it has kept their order. */
final class CopiedReadings {
    private CopiedReadings() {}

    static List<Row> measure(Site site) {
        Sql sql = site.sql();
        String original = site.readings();
        long rows = sql.longValue("SELECT count(*) FROM " + original);
        var copied = new Answers();
        Times copying = site.time(_ -> copied.compare(
                "rows", sql.execute("CREATE OR REPLACE TABLE copied AS SELECT * FROM " + original), rows));
        try {
            double bytes = sql.doubleValue("SELECT CAST(sum(bytes) AS DOUBLE) FROM \"copied$files\"");
            return List.of(
                    Row.alone(
                            "A copy of the readings",
                            String.format(Locale.ROOT, "%s, %.0f MB", copying, bytes / 1e6),
                            copied),
                    range(site, rows, bytes));
        } finally {
            sql.execute("DROP TABLE copied");
        }
    }

    private static Row range(Site site, long rows, double tableBytes) {
        Sql sql = site.sql();
        var answers = new Answers();
        String mark = "/* %s */".formatted(UUID.randomUUID());
        String time = "TIMESTAMP '2026-01-01 00:00:00.000' + %d * INTERVAL '0.750' SECOND";
        long count = rows / 100;
        Times times = site.time(round -> {
            long first = count * ((11 + 37L * round) % 99);
            answers.compare(
                    "the range",
                    sql.rows(
                            "%s SELECT sum(reading_id), count(shipment_id + temperature_c + humidity_pct + shock_g) FROM copied WHERE read_at >= %s AND read_at < %s"
                                    .formatted(mark, time.formatted(first), time.formatted(first + count))),
                    List.of(List.of(count * first + count * (count - 1) / 2, count)));
        });
        String tasks =
                "FROM system.runtime.tasks WHERE query_id = (SELECT max(query_id) FROM system.runtime.queries WHERE starts_with(query, '%s'))"
                        .formatted(mark);
        Await.until("the tasks to end", () -> sql.longValue("SELECT count_if(\"end\" IS NULL) " + tasks) == 0);
        long read = sql.longValue("SELECT sum(physical_input_bytes) " + tasks);
        return Row.alone(
                "1% of its time",
                String.format(Locale.ROOT, "%s, %.1f%% of its bytes", times, 100 * read / tableBytes), answers);
    }
}
