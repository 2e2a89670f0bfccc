package dev.weft.sql.tables.catalog;

import java.time.Duration;
import java.time.Instant;

/**
 * Says which of a table's versions are kept: those that its {@code keep_versions} counts, and those that were current
 * after some moment.
 */
public record HistoryHorizon(long oldestCounted, Instant moment) {
    public static HistoryHorizon of(Relation.Table table, Instant now, Duration retention) {
        // Without retention, no difference between the gateways' clocks may keep a version.
        return new HistoryHorizon(
                table.current().number() - table.keepVersions() + 1,
                retention.isZero() ? Instant.MAX : now.minus(retention));
    }

    public boolean keeps(long version, Instant replacedAt) {
        return version >= oldestCounted || replacedAt.isAfter(moment);
    }

    public boolean keeps(PastVersion past) {
        return keeps(past.number(), past.replacedAt());
    }
}
