package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void aRangeOfMillionsOfYearsHoldsEveryTimestamp() {
        assertThat(sql.rows("SELECT count(*) OVER (ORDER BY at RANGE INTERVAL '9999999' YEAR PRECEDING) FROM events"))
                .containsExactly(List.of(1L));
    }

    /** @param reached 1 if the offset is longer than the way between the two keys, and 0 if it is shorter */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TINYINT '-128'                                     | TINYINT '1'                                 | TINYINT '127'                                    | 0
            -2147483647                                        | 2147483647                                  | 2147483647                                       | 0
            BIGINT '-9223372036854775808'                      | BIGINT '-2'                                 | 9223372036854775807                              | 1
            BIGINT '2'                                         | 9223372036854775807                         | 9223372036854775807                              | 1
            DECIMAL '-99999999999999999999999999999999999999'  | -1                                          | DECIMAL '99999999999999999999999999999999999999' | 1
            DATE '1900-01-01'                                  | DATE '2026-03-01'                           | INTERVAL '9999999' YEAR                          | 1
            DATE '-5877641-06-23'                              | DATE '5881580-07-11'                        | INTERVAL '1' DAY                                 | 0
            TIMESTAMP '1900-01-01 00:00:00'                    | TIMESTAMP '2026-03-01 00:00:00'             | INTERVAL '999999999' DAY                         | 1
            TIMESTAMP '-290000-01-01 00:00:00'                 | TIMESTAMP '290000-01-01 00:00:00'           | INTERVAL '110000000' DAY                         | 0
            TIMESTAMP '1900-01-01 00:00:00.000000001'          | TIMESTAMP '2026-03-01 00:00:00'             | INTERVAL '178956970' YEAR                        | 1
            TIMESTAMP '1900-01-01 00:00:00 UTC'                | TIMESTAMP '2026-03-01 00:00:00 Asia/Tokyo'  | INTERVAL '99999' YEAR                            | 1
            TIMESTAMP '1900-01-01 00:00:00.000001 UTC'         | TIMESTAMP '2026-03-01 00:00:00 Asia/Tokyo'  | INTERVAL '999999999' DAY                         | 1
            INTERVAL -'100' YEAR                               | INTERVAL '100' YEAR                         | INTERVAL '178956970' YEAR                        | 1
            """)
    void aRangeThatLeavesItsTypeEndsBeyondEveryKey(String low, String high, String offset, long reached) {
        for (String order : List.of("ASC NULLS LAST", "DESC NULLS FIRST")) {
            String query = """
                    SELECT count(k) OVER (sorted RANGE BETWEEN %3$s PRECEDING AND %3$s FOLLOWING), count(k) OVER earlier, count(*) OVER earlier,
                        count(k) OVER (sorted RANGE BETWEEN %3$s FOLLOWING AND UNBOUNDED FOLLOWING)
                    FROM (VALUES %1$s, %2$s, NULL) t(k)
                    WINDOW sorted AS (ORDER BY k %4$s), earlier AS (sorted RANGE BETWEEN %3$s PRECEDING AND %3$s PRECEDING)
                    ORDER BY k %4$s""".formatted(low, high, offset, order);
            List<Object> ofFirst = List.of(1 + reached, 0L, 0L, 1 - reached);
            List<Object> ofSecond = List.of(1 + reached, 0L, 0L, 0L);
            assertThat(sql.rows(query)).as(query).hasSize(3).containsSequence(List.of(ofFirst, ofSecond));
        }
    }

    @Test
    void aRangeStillFailsForAnOffsetThatItsKeyCannotTake() {
        assertThatThrownBy(() ->
                        sql.rows("SELECT count(*) OVER (ORDER BY day RANGE INTERVAL '1' HOUR PRECEDING) FROM events"))
                .hasMessageContaining("Cannot subtract hour");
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
