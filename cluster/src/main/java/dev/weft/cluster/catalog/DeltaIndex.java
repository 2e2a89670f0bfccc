package dev.weft.cluster.catalog;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.stream.Stream;

/**
 * The entries under some prefixes at one revision, sorted so that the cost of making a {@link Delta} depends only on
 * its size. Every worker asks for one every second, so any further cost would grow with the square of the cluster.
 *
 * @param entries newest first
 * @param deletions newest first, each with the revision at which it was noticed
 */
record DeltaIndex(long revision, List<Entry> entries, List<Deletion> deletions) {
    static final DeltaIndex NONE = new DeltaIndex(-1, List.of(), List.of());

    private static final int DELETIONS_MAX = 4_096;

    record Deletion(String key, long revision) {}

    DeltaIndex advance(Snapshot snapshot, List<String> prefixes) {
        List<Entry> present = prefixes.stream()
                .flatMap(prefix -> snapshot.scan(prefix).stream())
                .distinct()
                .sorted(comparingLong(Entry::revision).reversed())
                .toList();
        List<Deletion> absent = Stream.concat(
                        entries.stream().map(entry -> new Deletion(entry.key(), snapshot.revision())),
                        deletions.stream())
                .filter(deletion -> snapshot.get(deletion.key).isEmpty())
                .limit(DELETIONS_MAX)
                .toList();
        return new DeltaIndex(snapshot.revision(), present, absent);
    }

    Delta since(long held) {
        return new Delta(
                revision,
                entries.stream().takeWhile(entry -> entry.revision() > held).toList(),
                deletions.stream()
                        .takeWhile(deletion -> held > 0 && deletion.revision > held)
                        .map(Deletion::key)
                        .toList(),
                entries.size());
    }
}
