package dev.weft.bench.everyday;

import com.google.common.collect.Maps;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Late corrections to a copy of the readings, and what deleted rows cost a scan. */
final class Corrections {
    private static final String SCAN =
            "SELECT CAST(read_at AS date), count(*), avg(temperature_c), max(shock_g) FROM %s GROUP BY 1 ORDER BY 1";

    private final Site site;
    private final Sql sql;
    private final String original;
    private final long rows;
    private final Random random = new Random(1);

    Corrections(Site site) {
        this.site = site;
        this.sql = site.sql();
        this.original = site.readings();
        this.rows = sql.longValue("SELECT count(*) FROM " + original);
    }

    List<Row> measure() {
        sql.execute("CREATE OR REPLACE TABLE corrected AS SELECT * FROM " + original);
        // Otherwise the merger would join the copy's files meanwhile, and so fold the deletions in.
        sql.execute("ALTER TABLE corrected EXECUTE optimize");
        try {
            return List.of(
                    scan(),
                    correct(
                            "One corrected row",
                            1,
                            _ -> "UPDATE corrected SET humidity_pct = -1 WHERE reading_id = " + liveIds(1)),
                    correct("100 scattered corrections", 100, this::merge),
                    correct("1,000 scattered corrections", 1000, this::merge));
        } finally {
            sql.execute("DROP TABLE corrected");
        }
    }

    /** The version before the deletion has the same files, so the two are scanned in turn. */
    private Row scan() {
        String whole = "corrected FOR VERSION AS OF " + sql.value("SELECT max(version) FROM \"corrected$versions\"");
        sql.execute("DELETE FROM corrected WHERE reading_id % 100 = 0");
        Object expected = sql.rows(SCAN.formatted(original + " WHERE reading_id % 100 > 0"));
        var answers = new Answers();
        List<Times> both = site.timeInTurn(List.of(
                _ -> answers.compare("the scan", sql.rows(SCAN.formatted("corrected")), expected),
                _ -> sql.rows(SCAN.formatted(whole))));
        return Row.beside(
                "A scan with 1% deleted", both.getFirst(), "None deleted", Optional.of(both.getLast()), answers);
    }

    private Row correct(String work, int count, IntFunction<String> statement) {
        var answers = new Answers();
        List<Double> written = new ArrayList<>();
        Times times = site.time(_ -> {
            Map<String, Long> before = site.storedFiles();
            answers.compare("rows changed", sql.execute(statement.apply(count)), count);
            written.add(Maps.difference(before, site.storedFiles()).entriesOnlyOnRight().values().stream()
                            .mapToLong(Long::longValue)
                            .sum()
                    / 1e3);
        });
        answers.compare(
                "rows", sql.value("SELECT count_if(reading_id >= 0) FROM corrected"), rows - Math.ceilDiv(rows, 100));
        return Row.alone(
                work,
                String.format(Locale.ROOT, "%s, %.1f kB of new files", times, Times.quantile(written, 0.5)),
                answers);
    }

    private String merge(int count) {
        return "MERGE INTO corrected USING (VALUES %s) late(id) ON reading_id = id WHEN MATCHED THEN UPDATE SET humidity_pct = -1"
                .formatted(liveIds(count));
    }

    private String liveIds(int count) {
        return random.longs(0, rows)
                .filter(id -> id % 100 > 0)
                .distinct()
                .limit(count)
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(", "));
    }
}
