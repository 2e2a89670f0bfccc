package dev.weft.cluster.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.pcollections.TreePMap;

/**
 * The catalog at one revision. A snapshot is immutable and cheap to keep, because snapshots share what they have in
 * common. A worker's snapshot may cover only some prefixes; reading outside them throws, rather than pretend that a key
 * is absent.
 */
public final class Snapshot {
    public static final Snapshot EMPTY = empty(List.of(""));

    private final long revision;
    private final List<String> prefixes;
    private final TreePMap<String, Entry> entries;
    private final Optional<CatalogReads> reads;

    private Snapshot(
            long revision, List<String> prefixes, TreePMap<String, Entry> entries, Optional<CatalogReads> reads) {
        this.revision = revision;
        this.prefixes = prefixes;
        this.entries = entries;
        this.reads = reads;
    }

    /** The given prefixes of the catalog before its first transaction. */
    public static Snapshot empty(Collection<String> prefixes) {
        return new Snapshot(0, List.copyOf(prefixes), TreePMap.empty(), Optional.empty());
    }

    /** A backup's records. They all have revision 0, and so come before whatever the cluster that takes them has done. */
    public static Snapshot of(List<Transaction.Put> records) {
        List<Entry> entries = records.stream()
                .map(record -> new Entry(record.key(), record.json(), 0, record.roots()))
                .toList();
        return EMPTY.advance(0, entries, List.of());
    }

    /**
     * The revision rises by one with every transaction decided, leaps at a new {@link Lineage}, and means the same on
     * every node.
     */
    public long revision() {
        return revision;
    }

    public List<String> prefixes() {
        return prefixes;
    }

    int size() {
        return entries.size();
    }

    public boolean covers(String keyOrPrefix) {
        return prefixes.stream().anyMatch(keyOrPrefix::startsWith);
    }

    public Optional<Entry> get(String key) {
        return only(read(CatalogReads.Kind.KEY, key));
    }

    public <T> Optional<T> get(String key, Class<T> type) {
        return get(key).map(entry -> entry.as(type));
    }

    /** The entries whose keys start with the prefix, in key order. */
    public List<Entry> scan(String prefix) {
        return read(CatalogReads.Kind.PREFIX, prefix);
    }

    public <T> List<T> scan(String prefix, Class<T> type) {
        return scan(prefix).stream().map(entry -> entry.as(type)).toList();
    }

    /** The entry with the greatest key under the prefix, found without a scan. */
    public Optional<Entry> last(String prefix) {
        return only(read(CatalogReads.Kind.LAST_OF_PREFIX, prefix));
    }

    /** A later snapshot: this one without the deleted keys, and then with the written entries. */
    public Snapshot advance(long toRevision, Collection<Entry> written, Collection<String> deleted) {
        TreePMap<String, Entry> next = entries.minusAll(deleted);
        for (Entry entry : written) {
            next = next.plus(entry.key(), entry);
        }
        return new Snapshot(toRevision, prefixes, next, reads);
    }

    /** The same snapshot, which notes all that is read from it, or from one that is made by advancing it. */
    public Snapshot notingReadsIn(CatalogReads notes) {
        return new Snapshot(revision, prefixes, entries, Optional.of(notes));
    }

    private List<Entry> read(CatalogReads.Kind kind, String name) {
        List<Entry> found = find(kind, name);
        reads.ifPresent(notes -> notes.note(kind, name, found));
        return found;
    }

    List<Entry> find(CatalogReads.Kind kind, String name) {
        checkCovers(name);
        return switch (kind) {
            case KEY -> entries.get(name) instanceof Entry entry ? List.of(entry) : List.of();
            case PREFIX -> under(name);
            case LAST_OF_PREFIX -> {
                var last = entries.floorEntry(name + Character.MAX_VALUE);
                yield last != null && last.getKey().startsWith(name) ? List.of(last.getValue()) : List.of();
            }
        };
    }

    private List<Entry> under(String prefix) {
        List<Entry> found = new ArrayList<>();
        for (Entry entry : entries.tailMap(prefix, true).values()) {
            if (!entry.key().startsWith(prefix)) {
                break;
            }
            found.add(entry);
        }
        return found;
    }

    private static Optional<Entry> only(List<Entry> found) {
        return found.isEmpty() ? Optional.empty() : Optional.of(found.getFirst());
    }

    private void checkCovers(String keyOrPrefix) {
        if (!covers(keyOrPrefix)) {
            throw new IllegalArgumentException(
                    "This snapshot covers only %s, not '%s'".formatted(prefixes, keyOrPrefix));
        }
    }
}
