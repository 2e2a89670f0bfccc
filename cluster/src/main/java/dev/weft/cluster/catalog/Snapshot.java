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

    private Snapshot(long revision, List<String> prefixes, TreePMap<String, Entry> entries) {
        this.revision = revision;
        this.prefixes = prefixes;
        this.entries = entries;
    }

    /** The given prefixes of the catalog before its first transaction. */
    public static Snapshot empty(Collection<String> prefixes) {
        return new Snapshot(0, List.copyOf(prefixes), TreePMap.empty());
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
        checkCovers(key);
        return Optional.ofNullable(entries.get(key));
    }

    public <T> Optional<T> get(String key, Class<T> type) {
        return get(key).map(entry -> entry.as(type));
    }

    /** The entries whose keys start with the prefix, in key order. */
    public List<Entry> scan(String prefix) {
        checkCovers(prefix);
        List<Entry> found = new ArrayList<>();
        for (Entry entry : entries.tailMap(prefix, true).values()) {
            if (!entry.key().startsWith(prefix)) {
                break;
            }
            found.add(entry);
        }
        return found;
    }

    public <T> List<T> scan(String prefix, Class<T> type) {
        return scan(prefix).stream().map(entry -> entry.as(type)).toList();
    }

    /** The entry with the greatest key under the prefix, found without a scan. */
    public Optional<Entry> last(String prefix) {
        checkCovers(prefix);
        return Optional.ofNullable(entries.floorEntry(prefix + Character.MAX_VALUE))
                .map(found -> found.getValue())
                .filter(entry -> entry.key().startsWith(prefix));
    }

    /** A later snapshot: this one without the deleted keys, and then with the written entries. */
    public Snapshot advance(long toRevision, Collection<Entry> written, Collection<String> deleted) {
        TreePMap<String, Entry> next = entries.minusAll(deleted);
        for (Entry entry : written) {
            next = next.plus(entry.key(), entry);
        }
        return new Snapshot(toRevision, prefixes, next);
    }

    private void checkCovers(String keyOrPrefix) {
        if (!covers(keyOrPrefix)) {
            throw new IllegalArgumentException(
                    "This snapshot covers only %s, not '%s'".formatted(prefixes, keyOrPrefix));
        }
    }
}
