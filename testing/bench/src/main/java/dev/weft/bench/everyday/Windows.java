package dev.weft.bench.everyday;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Window functions over a tenth of the readings, whose cost should not depend on their frames or their runs of NULLs. */
final class Windows {
    /** @param call as Weft spells it */
    private record Case(String name, String call, String frame) {}

    private static final String FILE = "gauges.parquet";

    private static final List<Case> CASES = List.of(
            new Case("Filling forward", "last_value(rare) IGNORE NULLS", "ROWS UNBOUNDED PRECEDING"),
            new Case("The next value", "lead(rare) IGNORE NULLS", ""),
            new Case("A moving average of 288 rows", "avg(temperature_c)", "ROWS 287 PRECEDING"),
            new Case("A moving maximum of 288", "max(shock_g)", "ROWS 287 PRECEDING"),
            new Case("A moving maximum of 10,000", "max(shock_g)", "ROWS 9999 PRECEDING"),
            new Case("A moving deviation of 288", "stddev(temperature_c)", "ROWS 287 PRECEDING"),
            new Case("A moving deviation of 10,000", "stddev(temperature_c)", "ROWS 9999 PRECEDING"));

    private Windows() {}

    static List<Row> measure(Site site, Peers peers) {
        String readings = site.readings();
        long rows = site.sql().longValue("SELECT count(*) FROM " + readings) / 10;
        site.sql().execute("""
                CREATE TABLE IF NOT EXISTS gauges AS
                SELECT shipment_id %% 100 AS gauge, read_at, temperature_c, shock_g, IF(reading_id %% 10007 = 0, humidity_pct) AS rare
                FROM %s WHERE reading_id < %d""".formatted(readings, rows));
        if (!Files.exists(site.file(FILE))) {
            site.weft("unload", "gauges", site.file(FILE).toString());
        }
        return CASES.stream().map(one -> measure(site, peers, one)).toList();
    }

    private static Row measure(Site site, Peers peers, Case one) {
        String query =
                "SELECT count(x), avg(x) FROM (SELECT %s OVER (PARTITION BY gauge ORDER BY read_at %s) AS x FROM gauges)"
                        .formatted(one.call(), one.frame());
        List<Object> given = new ArrayList<>();
        Times times = site.time(_ -> given.add(site.sql().rows(query)));

        Optional<Peers.Report> peer = peers.duckDb(
                List.of("CREATE TABLE gauges AS FROM '%s'".formatted(site.file(FILE))),
                List.of(List.of(query.replace(") IGNORE NULLS", " IGNORE NULLS)"))));
        var answers = new Answers();
        peer.ifPresent(report -> given.forEach(
                answer -> answers.compare(one.name(), answer, report.answers().getFirst())));
        return Row.beside(one.name(), times, "DuckDB", peer.map(Peers.Report::times), answers);
    }
}
