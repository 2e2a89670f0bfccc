package dev.weft.sql.tables.history;

import dev.weft.sql.tables.catalog.HistoryHorizon;
import dev.weft.sql.tables.catalog.HistoryPage;
import dev.weft.sql.tables.catalog.PastVersion;
import dev.weft.sql.tables.catalog.TableHistory;
import java.time.Duration;
import java.util.List;

/**
 * What one table's history is due. It is decided without reading a page.
 *
 * @param pages those that still hold a version that is kept
 * @param trimsFirstPage whether the first of them is rewritten without its versions that are not
 * @param expired the versions whose records are deleted
 * @param toPage the versions whose records move into a page
 */
record HistoryPlan(
        List<HistoryPage> pages, boolean trimsFirstPage, List<PastVersion> expired, List<PastVersion> toPage) {
    /** Up to so many of the versions that {@code keep_versions} counts stay in the catalog, so that a backup needs no page for them. */
    private static final int RECORDS_THAT_STAY = 9;

    private static final int BATCH_MIN = 16;
    private static final int BATCH_MAX = 512;

    static HistoryPlan of(TableHistory history, Duration retention) {
        HistoryHorizon horizon = history.horizon();
        List<PastVersion> recorded = history.recorded();
        List<PastVersion> expired = recorded.stream()
                .takeWhile(past -> !horizon.keeps(past))
                .limit(BATCH_MAX)
                .toList();
        if (!expired.isEmpty()) {
            return new HistoryPlan(List.of(), false, expired, List.of());
        }
        List<HistoryPage> pages =
                history.pages().stream().dropWhile(page -> !horizon.keeps(page)).toList();
        // A page is not rewritten for each version that expires, but when its first is an eighth overdue.
        int counted = history.table().keepVersions();
        var overdue = HistoryHorizon.of(history.table(), history.snapshot(), retention.plus(retention.dividedBy(8)));
        boolean trims = pages.stream()
                .limit(1)
                .anyMatch(page -> page.file().isEmpty()
                        || !overdue.keeps(page.first() + counted / 8, page.replacedIn() - page.revisions()));
        List<PastVersion> spare = recorded.subList(
                0, Math.clamp((long) recorded.size() - Math.min(counted - 1, RECORDS_THAT_STAY), 0, BATCH_MAX));
        // A record that holds a definition may be large.
        boolean due = spare.size() >= BATCH_MIN
                || spare.stream()
                        .anyMatch(past -> !past.version()
                                .definition()
                                .equals(history.table().current().definition()));
        return new HistoryPlan(pages, trims, List.of(), due ? spare : List.of());
    }

    /** Moves the records of a dropped table's versions into pages, or as many as one commit can. */
    static HistoryPlan ofShelving(TableHistory history) {
        return new HistoryPlan(
                history.pages(),
                false,
                List.of(),
                history.recorded().stream().limit(BATCH_MAX).toList());
    }

    boolean writes() {
        return trimsFirstPage || !toPage.isEmpty();
    }
}
