package dev.weft.cluster.membership;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends each {@link Absence} once its node is back and serves, or its time is up. Every gateway counts that time from when
 * it first saw the record, so no wall clock is trusted.
 */
public final class AbsenceKeeper {
    private final Catalog catalog;
    private final Membership membership;
    private final Clock clock;
    private final Map<Long, Deadline> endsByRevision = new HashMap<>();

    public AbsenceKeeper(Catalog catalog, Membership membership, Clock clock) {
        this.catalog = catalog;
        this.membership = membership;
        this.clock = clock;
    }

    public void step() {
        Snapshot snapshot = catalog.latest();
        List<Entry> entries = snapshot.scan(Absence.PREFIX);
        endsByRevision.keySet().retainAll(entries.stream().map(Entry::revision).toList());
        for (Entry entry : entries) {
            Absence absence = entry.as(Absence.class);
            Deadline end =
                    endsByRevision.computeIfAbsent(entry.revision(), _ -> Deadline.after(absence.length(), clock));
            if (end.passed() || membership.member(absence.node()).isEmpty() || hasReturned(absence)) {
                try {
                    catalog.commit(Transaction.on(snapshot)
                            .requireUnchanged(entry.key())
                            .delete(entry.key())
                            .build());
                } catch (ClusterException _) {
                    // There is no leader just now. The next step tries again.
                }
            }
        }
    }

    private boolean hasReturned(Absence absence) {
        return membership
                .lastReport(absence.node())
                .filter(SqlReadiness::isAnnouncedIn)
                .filter(report ->
                        absence.leavingBoot().filter(report.bootId()::equals).isEmpty())
                .isPresent();
    }
}
