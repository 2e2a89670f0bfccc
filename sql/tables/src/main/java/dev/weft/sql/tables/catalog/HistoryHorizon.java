package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.Snapshot;
import java.time.Duration;

/**
 * Says which of a table's versions are kept: those that its {@code keep_versions} counts, and those that were current
 * after some revision of the catalog.
 */
public record HistoryHorizon(long oldestCounted, long revision) {
    public static final HistoryHorizon ALL = new HistoryHorizon(0, Long.MIN_VALUE);

    public static HistoryHorizon of(Relation.Table table, Snapshot snapshot, Duration retention) {
        return new HistoryHorizon(
                table.current().number() - table.keepVersions() + 1,
                Ages.in(snapshot).lastRevisionAged(retention));
    }

    public boolean keeps(long version, long replacedIn) {
        return version >= oldestCounted || replacedIn > revision;
    }

    public boolean keeps(PastVersion past) {
        return keeps(past.number(), past.replacedIn());
    }

    /** Whether it keeps any version of the page. */
    public boolean keeps(HistoryPage page) {
        return keeps(page.last(), page.replacedIn());
    }
}
