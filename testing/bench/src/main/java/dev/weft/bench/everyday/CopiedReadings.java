package dev.weft.bench.everyday;

import dev.weft.harness.Sql;
import java.util.List;
import java.util.Locale;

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
        String time = "TIMESTAMP '2026-01-01 00:00:00.000' + %d * INTERVAL '0.750' SECOND";
        long count = rows / 100;
        Site.Reads reads = site.timeReads(round -> {
            long first = count * ((11 + 37L * round) % 99);
            answers.compare(
                    "the range",
                    sql.rows(
                            "SELECT sum(reading_id), count(shipment_id + temperature_c + humidity_pct + shock_g) FROM copied WHERE read_at >= %s AND read_at < %s"
                                    .formatted(time.formatted(first), time.formatted(first + count))),
                    List.of(List.of(count * first + count * (count - 1) / 2, count)));
        });
        List<Double> shares = reads.megabytes().stream()
                .map(megabytes -> 100 * megabytes * 1e6 / tableBytes)
                .toList();
        return Row.alone("1% of its time", reads.times() + ", " + Times.spread(shares, "% of its bytes"), answers);
    }
}
