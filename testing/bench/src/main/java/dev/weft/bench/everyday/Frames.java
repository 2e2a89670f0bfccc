package dev.weft.bench.everyday;

import dev.weft.harness.Sql;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Readings on their way to pandas and back, through the package in {@code python}, which the interpreter must find. */
final class Frames {
    private static final long READ_ROWS = 5_000_000;
    private static final long WRITTEN_ROWS = 100_000;
    private static final String SUMS = "SELECT count(*), sum(reading_id), sum(shipment_id), sum(humidity_pct) FROM ";

    private Frames() {}

    static List<Row> measure(Site site, Peers peers) {
        Sql sql = site.sql();
        String first = site.readings() + " WHERE reading_id < ";

        var read = new Answers();
        String reading = peers.frames(site, "to_pandas", Map.of("rows", first + READ_ROWS))
                .map(report -> {
                    read.compare(
                            "sums",
                            report.answers(),
                            sql.rows(SUMS + first + READ_ROWS).getFirst());
                    return clientTimes(report);
                })
                .orElse("not installed");

        var written = new Answers();
        String writing = peers.frames(site, "from_pandas", Map.of("rows", first + WRITTEN_ROWS, "table", "framed"))
                .map(report -> {
                    written.compare("sums", sql.rows(SUMS + "framed"), sql.rows(SUMS + first + WRITTEN_ROWS));
                    sql.execute("DROP TABLE framed");
                    return clientTimes(report);
                })
                .orElse("not installed");
        return List.of(
                Row.alone(String.format(Locale.ROOT, "Up to %,d rows to pandas", READ_ROWS), reading, read),
                Row.alone(String.format(Locale.ROOT, "%,d rows from pandas", WRITTEN_ROWS), writing, written));
    }

    private static String clientTimes(Peers.Report report) {
        return report.times() + " in the client";
    }
}
