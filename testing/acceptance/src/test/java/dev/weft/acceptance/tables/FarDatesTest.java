package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares ordinary times with constants at both ends of their types. */
final class FarDatesTest {
    private static Sql sql;

    @BeforeAll
    static void createEvents() {
        sql = LocalCluster.shared().connectToNewSchema("far_dates");
        sql.execute("""
                CREATE TABLE events AS SELECT DATE '2026-03-01' AS day, TIMESTAMP '2026-03-01 10:00:00.000' AS at,
                    TIMESTAMP '2026-03-01 10:00:00.000000001' AS precisely, TIMESTAMP '2026-03-01 10:00:00.000 UTC' AS zoned,
                    TIME '10:00:00' AS hour, TIME '10:00:00.000' AS moment""");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void theDayOfATimestampIsBeforeADateThatNoTimestampReaches() {
        assertBetween(
                "DATE '-5877641-06-23'",
                "DATE '5881580-07-11'",
                "date_trunc('year', CAST(at AS date))",
                "CAST(at AS date)",
                "date(precisely)",
                "CAST(zoned AS date)");
        assertBetween("DATE '-290308-12-21'", "DATE '294247-01-10'", "CAST(at AS date)");
    }

    @Test
    void theYearOfATimestampIsAfterTheFirstThatItsTypeCanHold() {
        assertBetween(
                "TIMESTAMP '-290308-12-21 19:59:06'",
                "TIMESTAMP '294247-01-10 04:00:00'",
                "date_trunc('year', at)",
                "date_trunc('month', precisely)",
                "date_trunc('hour', at)",
                "day");
        assertBetween(
                "DATE '-5877641-06-23'", "DATE '5881580-07-11'", "date_trunc('year', day)", "date_trunc('month', day)");
    }

    @Test
    void aYearLiesBetweenTheFirstAndTheLastOfItsType() {
        assertBetween("-5877641", "5881580", "year(day)", "year(at)");
        assertBetween("-290308", "294247", "year(at)", "year(precisely)");
    }

    @Test
    void aTimeLiesBetweenTheEndsOfThoseWithAZone() {
        assertBetween(
                "TIMESTAMP '-69387-04-22 03:45:15 UTC'",
                "TIMESTAMP '73326-09-11 20:14:45 UTC'",
                "day",
                "at",
                "precisely",
                "date_trunc('year', zoned)");
    }

    @Test
    void aTimeOfDayIsBeforeTheLastFractionOfTheDay() {
        assertBetween("TIME '00:00:00.0001'", "TIME '23:59:59.9999'", "hour", "moment");
        assertBetween("TIME '00:00:00.0000'", "TIME '23:59:59.9990'", "hour", "moment");
    }

    @Test
    @KnownBug(value = "range-frame-beyond-its-type-fails", failsWith = "long overflow")
    void aRangeOfMillionsOfYearsHoldsEveryTimestamp() {
        assertThat(sql.rows("SELECT count(*) OVER (ORDER BY at RANGE INTERVAL '9999999' YEAR PRECEDING) FROM events"))
                .containsExactly(List.of(1L));
    }

    /** Asks for each answer as a column, and again in a filter, which narrows the scan. */
    private static void assertBetween(String early, String late, String... values) {
        List<String> truths = new ArrayList<>();
        for (String value : values) {
            for (String form : List.of(
                    "%1$s > %2$s",
                    "%1$s >= %2$s",
                    "%1$s <> %2$s",
                    "%1$s < %3$s",
                    "%3$s >= %1$s",
                    "%1$s IS DISTINCT FROM %3$s",
                    "%1$s BETWEEN %2$s AND %3$s",
                    "%1$s NOT IN (%2$s, %3$s)")) {
                truths.add(form.formatted(value, early, late));
            }
        }

        assertThat(sql.rows("SELECT %s FROM events WHERE %s"
                        .formatted(String.join(", ", truths), String.join(" AND ", truths))))
                .singleElement()
                .satisfies(answers -> assertThat(answers).containsOnly(true));
    }
}
