package dev.weft.sql.trino.shortcut.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BasisTest {
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Asia/Kathmandu", "-09:11", "+00:01"})
    void noQuarterSpansMidnight(ZoneId zone) {
        Instant midnight = LocalDate.of(2026, 3, 1).atStartOfDay(zone).toInstant();
        assertThat(Basis.quarterOf(midnight.minusSeconds(1), zone)).isLessThan(Basis.quarterOf(midnight, zone));
        assertThat(Basis.quarterOf(midnight.plusSeconds(59), zone)).isEqualTo(Basis.quarterOf(midnight, zone));
    }
}
