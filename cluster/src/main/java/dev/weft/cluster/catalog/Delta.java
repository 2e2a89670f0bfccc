package dev.weft.cluster.catalog;

import java.util.List;
import java.util.Optional;

/**
 * What brings a copy of some prefixes up to date. Deletions are not listed, so that nobody has to remember them: the
 * receiver notices from the count that it holds too much, and starts again from nothing.
 */
public record Delta(long revision, List<Entry> written, int count) {
    /** What a receiver holds. */
    public record Since(List<String> prefixes, long revision) {
        public static Since of(Snapshot held) {
            return new Since(held.prefixes(), held.revision());
        }
    }

    /** @param entries all that the receiver's prefixes hold at the revision */
    static Delta of(long revision, List<Entry> entries, long sinceRevision) {
        return new Delta(
                revision,
                entries.stream()
                        .filter(entry -> entry.revision() > sinceRevision)
                        .toList(),
                entries.size());
    }

    static List<Entry> entriesUnder(Snapshot snapshot, List<String> prefixes) {
        return prefixes.stream()
                .flatMap(prefix -> snapshot.scan(prefix).stream())
                .distinct()
                .toList();
    }

    /** Empty if keys have been deleted. */
    Optional<Snapshot> applyTo(Snapshot held) {
        if (revision <= held.revision()) {
            return Optional.of(held);
        }
        return Optional.of(held.advance(revision, written, List.of())).filter(next -> next.size() == count);
    }
}
