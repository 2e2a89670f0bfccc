package dev.weft.bench.everyday;

import dev.weft.harness.Sql;
import java.util.List;

/** Questions whose answers lie in a few of the readings. */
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
        boolean hasFilters = sql.column(
                        "SELECT property_name FROM system.metadata.table_properties WHERE catalog_name = 'weft'")
                .contains("bloom_filter_columns");
        sql.execute("""
                CREATE TABLE IF NOT EXISTS tracked %s AS
                SELECT *, %s AS tracking_number FROM %s WHERE reading_id %% 4 = 0""".formatted(
                        hasFilters ? "WITH (bloom_filter_columns = ARRAY['tracking_number'])" : "",
                        TRACKING_NUMBER.formatted("reading_id"),
                        readings));
        long id = last / 8 * 4;
        return List.of(
                row(
                        hasFilters ? "A lookup by a Bloom filter" : "A lookup without a Bloom filter",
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
        Site.Reads reads = site.timeReads(_ -> {
            List<List<Object>> given = sql.rows(query);
            answers.compare("rows", given.size(), rows);
            if (first >= 0) {
                answers.compare("the first row", given.getFirst().getFirst(), first);
            }
        });
        return Row.alone(work, reads.times() + ", " + Times.spread(reads.megabytes(), "MB read"), answers);
    }
}
