package dev.weft.cluster.catalog;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What somebody has found in a {@link Snapshot}, and what they have found absent. Whatever follows from those findings alone is
 * as true of any other snapshot in which they hold.
 */
public final class CatalogReads {
    enum Kind {
        KEY,
        PREFIX,
        LAST_OF_PREFIX
    }

    /** A write raises the latest revision among the entries, and a deletion by itself lowers their count. */
    private record Finding(Kind kind, String name, int count, long latestRevision, int valuesHash) {
        static Finding of(Kind kind, String name, List<Entry> entries) {
            long latest = 0;
            int hash = 0;
            for (Entry entry : entries) {
                latest = Math.max(latest, entry.revision());
                hash = 31 * (31 * hash + entry.key().hashCode()) + entry.json().hashCode();
            }
            return new Finding(kind, name, entries.size(), latest, hash);
        }

        boolean holdsIn(Snapshot snapshot) {
            return equals(of(kind, name, snapshot.find(kind, name)));
        }
    }

    private final Set<Finding> findings = ConcurrentHashMap.newKeySet();

    void note(Kind kind, String name, List<Entry> found) {
        findings.add(Finding.of(kind, name, found));
    }

    /** Whether each read would find the same in the snapshot. Asking this does not count as reading it. */
    public boolean holdIn(Snapshot snapshot) {
        return findings.stream().allMatch(finding -> finding.holdsIn(snapshot));
    }

    public int size() {
        return findings.size();
    }
}
