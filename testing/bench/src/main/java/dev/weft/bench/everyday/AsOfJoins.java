package dev.weft.bench.everyday;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Joins the readings to the latest calibration of their sensor. */
final class AsOfJoins {
    private static final String QUERY = """
            SELECT count(*), sum(correction) FROM (SELECT %s AS sensor, read_at FROM readings WHERE reading_id %% 16 = 0) r %s""";
    private static final String OURS =
            "CROSS JOIN NEAREST (FROM calibrations c WHERE c.sensor = r.sensor MATCH c.made_at <= r.read_at)";
    private static final String THEIRS = "ASOF JOIN calibrations c ON c.sensor = r.sensor AND c.made_at <= r.read_at";

    private AsOfJoins() {}

    static List<Row> measure(Site site, Peers peers) {
        site.readings();
        // Each sensor has one a week, and sensor 0 one every five minutes.
        site.sql().execute("""
                CREATE TABLE IF NOT EXISTS calibrations AS
                SELECT sensor, TIMESTAMP '2026-01-01 00:00:00.000' + n * IF(sensor = 0, 5, 10080) * INTERVAL '1' MINUTE AS made_at,
                    (sensor * 31 + n * 17) % 50 AS correction
                FROM (SELECT 1 + n / 53, n % 53 FROM TABLE(sequence(0, 105999)) t(n)
                    UNION ALL SELECT 0, n FROM TABLE(sequence(0, 99999)) t(n)) t(sensor, n)""");
        return List.of(
                join("As-of join", "1 + shipment_id % 2000", site, peers),
                join(
                        "As-of join, one key busy",
                        "CASE WHEN shipment_id % 2 = 0 THEN 0 ELSE shipment_id % 2000 END",
                        site,
                        peers));
    }

    private static Row join(String work, String sensor, Site site, Peers peers) {
        List<Object> given = new ArrayList<>();
        Times times = site.time(_ -> given.add(site.sql().rows(QUERY.formatted(sensor, OURS))));
        List<String> views = List.of("readings", "calibrations").stream()
                .map(table -> "CREATE VIEW %s AS FROM '%s'".formatted(table, unloaded(table, site)))
                .toList();
        Optional<Peers.Report> peer = peers.duckDb(views, List.of(List.of(QUERY.formatted(sensor, THEIRS))));
        var answers = new Answers();
        peer.ifPresent(report -> given.forEach(
                answer -> answers.compare(work, answer, report.answers().getFirst())));
        return Row.beside(work, times, "DuckDB", peer.map(Peers.Report::times), answers);
    }

    private static Path unloaded(String table, Site site) {
        Path file = site.file(table + ".parquet");
        if (!Files.exists(file)) {
            site.weft("unload", table, file.toString());
        }
        return file;
    }
}
