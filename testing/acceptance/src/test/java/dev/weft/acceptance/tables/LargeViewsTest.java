package dev.weft.acceptance.tables;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What binding adds to a view must not cost its user the view, or the speed of its table. */
final class LargeViewsTest {
    @Test
    void aShortViewOfManyUsesOfAWideTableIsStored() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("wide_views")) {
            String columns = IntStream.range(0, 100)
                    .mapToObj(i -> "%d %s_%d".formatted(i, "sensor_reading_channel".repeat(10), i))
                    .collect(joining(", "));
            sql.execute("CREATE TABLE readings AS SELECT 1 site, " + columns);
            sql.execute(IntStream.range(0, 45)
                    .mapToObj("SELECT * FROM readings WHERE site = %d"::formatted)
                    .collect(joining(" UNION ALL ", "CREATE VIEW sites AS ", "")));

            assertThat(sql.value("SELECT count(*) FROM sites")).isEqualTo(1L);
            assertThat((String) sql.value(
                            "SELECT view_definition FROM information_schema.views WHERE table_schema = 'wide_views'"))
                    .hasSizeLessThan(10_000);
        }
    }

    @Test
    @KnownBug(value = "view-of-many-wide-rows-exceeds-the-planning-budget", failsWith = "memory limit")
    void aShortViewOfManyUsesOfAWideRowIsRead() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("views_of_wide_rows")) {
            sql.execute(IntStream.range(0, 300)
                    .mapToObj(i -> "%d AS sensor_reading_channel_%d".formatted(i, i))
                    .collect(joining(", ", "CREATE TABLE readings AS SELECT 1 site, ROW(", ") channels")));
            sql.execute(IntStream.range(0, 96)
                    .mapToObj("SELECT * FROM readings WHERE site = %d"::formatted)
                    .collect(joining(" UNION ALL ", "CREATE VIEW sites AS ", "")));

            assertThat(sql.value("SELECT count(*) FROM sites")).isEqualTo(1L);
        }
    }

    @Test
    void rowsThatAreAsTheyWereAreNotCopied() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("views_of_rows")) {
            sql.execute("""
                    CREATE TABLE t AS SELECT ROW(p AS place, ARRAY[p] AS stops, map(ARRAY[p], ARRAY[p]) AS legs, ROW(p, 1) AS unnamed) trip
                    FROM (SELECT ROW(1 AS lat, 2 AS "Lon") p)""");
            sql.execute("CREATE VIEW v AS TABLE t");

            assertThat((String) sql.value("EXPLAIN TABLE v")).doesNotContain("CASE", "transform", "Project");
        }
    }
}
