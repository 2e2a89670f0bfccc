package dev.weft.sql.tables.history;

import dev.weft.sql.tables.catalog.HistoryPage;
import dev.weft.sql.tables.catalog.PastVersion;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.store.Lease;
import java.util.ArrayList;
import java.util.List;

/** Writes the pages that a {@link HistoryPlan} calls for. */
record PageWriter(TableHistory history, Lease lease) {
    private static final int PAGE_VERSIONS_MAX = 2048;
    private static final int PAGE_TEXT_BYTES_MAX = 1 << 20;

    /** Returns all pages that the table is to have. One that cannot be read stays as it is, since its disk may come back. */
    List<HistoryPage> write(HistoryPlan plan) {
        List<HistoryPage> pages = new ArrayList<>(plan.pages());
        if (plan.trimsFirstPage()) {
            List<PastVersion> kept = pages.getFirst().readIfPossible(history.store()).stream()
                    .dropWhile(past -> !history.horizon().keeps(past))
                    .toList();
            if (!kept.isEmpty()) {
                pages.set(0, pageOf(kept));
            }
        }
        List<PastVersion> versions = new ArrayList<>(plan.toPage());
        // The new page takes in those before it that are not far longer, so there are few pages, and a version is
        // rewritten a few times. A write-off may have left a gap, which no page spans.
        while (!pages.isEmpty()
                && fitsBefore(pages.getLast(), versions.size())
                && pages.getLast().last() + 1 == versions.getFirst().number()
                && versions.addAll(0, pages.getLast().readIfPossible(history.store()))) {
            pages.removeLast();
        }
        if (!versions.isEmpty()) {
            pages.add(pageOf(versions));
        }
        return pages;
    }

    private HistoryPage pageOf(List<PastVersion> versions) {
        return HistoryPage.write(history.store(), lease, history.table(), versions);
    }

    private static boolean fitsBefore(HistoryPage page, int versions) {
        return page.versions() < 2L * versions
                && page.versions() + versions <= PAGE_VERSIONS_MAX
                && page.textBytes() <= PAGE_TEXT_BYTES_MAX;
    }
}
