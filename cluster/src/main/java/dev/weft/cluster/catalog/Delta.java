package dev.weft.cluster.catalog;

import java.util.List;
import java.util.Optional;

/**
 * The changes that bring a worker's copy of some prefixes up to date. Not every deletion need be listed, so nobody has
 * to remember them all: the receiver notices from the count that it holds too much, and starts again from nothing.
 *
 * @param deleted some of the keys that the prefixes do not hold at the revision
 */
public record Delta(long revision, List<Entry> written, List<String> deleted, int count) {
    /** The prefixes that a receiver holds, and the revision at which it holds them. */
    public record Since(List<String> prefixes, long revision) {
        public static Since of(Snapshot held) {
            return new Since(held.prefixes(), held.revision());
        }
    }

    /**
     * Returns the held snapshot brought up to date. The result is empty if unlisted keys have been deleted too, or if
     * the held snapshot may include changes that a recovery gave up.
     */
    Optional<Snapshot> applyTo(Snapshot held) {
        if (revision <= held.revision()) {
            return Optional.of(held);
        }
        if (held.revision() > 0 && held.revision() < Lineage.startOf(revision)) {
            return Optional.empty();
        }
        return Optional.of(held.advance(revision, written, deleted)).filter(next -> next.size() == count);
    }
}
