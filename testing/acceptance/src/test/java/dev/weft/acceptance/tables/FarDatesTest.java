package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

final class FarDatesTest {
    @Test
    @KnownBug(value = "comparison-with-a-date-beyond-all-timestamps-fails", failsWith = "cannot be represented")
    void theDayOfATimestampIsBeforeADateThatNoTimestampReaches() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("far_dates")) {
            sql.execute("CREATE TABLE events AS SELECT TIMESTAMP '2026-03-01 10:00:00.000' AS at");

            assertThat(
                            sql.longValue(
                                    "SELECT count(*) FROM events WHERE date_trunc('year', CAST(at AS date)) < DATE '5881580-07-11'"))
                    .isOne();
        }
    }

    @Test
    @KnownBug(value = "truncated-time-compared-with-the-first-year-fails", failsWith = "long overflow")
    void theYearOfATimestampIsAfterTheFirstThatItsTypeCanHold() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("early_dates")) {
            sql.execute("CREATE TABLE events AS SELECT TIMESTAMP '2026-03-01 10:00:00.000' AS at");

            assertThat(
                            sql.longValue(
                                    "SELECT count(*) FROM events WHERE date_trunc('year', at) >= TIMESTAMP '-290308-12-25 00:00:00'"))
                    .isOne();
        }
    }
}
