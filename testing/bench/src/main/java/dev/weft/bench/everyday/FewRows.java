package dev.weft.bench.everyday;

import dev.weft.harness.Sql;
import io.trino.jdbc.TrinoResultSet;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Questions whose answers lie in a few of the readings. The bytes are the scan's, without those that the gateway reads to plan it. */
final class FewRows {
    private static final String TRACKING_NUMBER = "to_hex(md5(to_big_endian_64(%s)))";

    private final Site site;
    private final Sql sql;

    FewRows(Site site) {
        this.site = site;
        this.sql = site.sql();
    }

    List<Row> measure() {
        String readings = site.readings();
        long last = sql.longValue("SELECT count(*) FROM " + readings) - 1;
        sql.execute("""
                CREATE TABLE IF NOT EXISTS tracked WITH (bloom_filter_columns = ARRAY['tracking_number']) AS
                SELECT *, %s AS tracking_number FROM %s WHERE reading_id %% 4 = 0""".formatted(TRACKING_NUMBER.formatted("reading_id"), readings));
        long id = last / 8 * 4;
        return List.of(
                row(
                        "A lookup by a Bloom filter",
                        "SELECT * FROM tracked WHERE tracking_number = " + TRACKING_NUMBER.formatted(id),
                        1,
                        id),
                row("`LIMIT 10`", "SELECT * FROM %s LIMIT 10".formatted(readings), 10, -1),
                row(
                        "The newest 100",
                        "SELECT * FROM %s ORDER BY read_at DESC LIMIT 100".formatted(readings),
                        100,
                        last),
                row(
                        "A filter that matches nothing",
                        "SELECT * FROM %s WHERE humidity_pct = 55.55".formatted(readings),
                        0,
                        -1));
    }

    /** @param first the first row's id, or -1 if any will do */
    private Row row(String work, String query, int rows, long first) {
        var answers = new Answers();
        List<Double> megabytes = new ArrayList<>();
        Times times = site.time(_ -> {
            try (Statement statement = sql.connection().createStatement();
                    ResultSet result = statement.executeQuery(query)) {
                List<Long> ids = new ArrayList<>();
                while (result.next()) {
                    ids.add(result.getLong(1));
                }
                answers.compare("rows", ids.size(), rows);
                if (first >= 0) {
                    answers.compare("the first row", ids.getFirst(), first);
                }
                megabytes.add(result.unwrap(TrinoResultSet.class).getStats().getPhysicalInputBytes() / 1e6);
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
        return Row.alone(
                work, String.format(Locale.ROOT, "%s, %.1f MB read", times, Times.quantile(megabytes, 0.5)), answers);
    }
}
