package dev.weft.cluster.catalog;

import static java.util.Objects.requireNonNull;

import dev.weft.cluster.base.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Writes that happen together, if every condition holds. The catalog decides each request id once and repeats its
 * answer, so after an unknown outcome the same transaction can be sent again, to any gateway. It may take at most 1 MB as JSON.
 *
 * <pre>{@code
 * Transaction.on(snapshot).requireUnchanged(key).put(key, table, List.of(manifest)).build()
 * }</pre>
 *
 * @param baseRevision the revision of the snapshot that it was made from
 * @param sweeps made first, in their order, and before the puts and deletes
 */
public record Transaction(
        String requestId,
        long baseRevision,
        List<Condition> conditions,
        List<Put> puts,
        List<String> deletes,
        List<Sweep> sweeps) {
    /** The prefix of the keys under which a restore puts its records, before it reveals them. */
    public static final String STAGED_PREFIX = "restore/staged/";

    private static final int BYTES_MAX = 1 << 20;

    /** A record that could be written must also fit when it is staged, with a longer key and other conditions, or migrated. */
    private static final int STAGING_BYTES_MAX = BYTES_MAX + (256 << 10);

    public record Put(String key, String json, List<String> roots) {
        public Put {
            requireNonNull(key, "key");
            requireNonNull(json, "json");
            roots = List.copyOf(roots);
        }
    }

    /**
     * Takes away every entry under a prefix, however many there are.
     *
     * @param movedTo the prefix that their keys get instead; without one they are deleted
     */
    public record Sweep(String prefix, Optional<String> movedTo) {
        public Sweep {
            requireNonNull(prefix, "prefix");
            requireNonNull(movedTo, "movedTo");
        }

        private Snapshot applyTo(Snapshot snapshot, long revision) {
            List<Entry> found = snapshot.scan(prefix);
            List<Entry> moved = movedTo.stream()
                    .flatMap(to -> found.stream()
                            .map(entry -> new Entry(
                                    to + entry.key().substring(prefix.length()),
                                    entry.json(),
                                    revision,
                                    entry.roots())))
                    .toList();
            return snapshot.advance(
                    revision, moved, found.stream().map(Entry::key).toList());
        }
    }

    public Transaction {
        requireNonNull(requestId, "requestId");
        conditions = List.copyOf(conditions);
        conditions.forEach(condition -> requireNonNull(condition.key(), "key"));
        puts = List.copyOf(puts);
        deletes = List.copyOf(deletes);
        sweeps = sweeps == null ? List.of() : List.copyOf(sweeps);
    }

    /** Starts a transaction from a recent snapshot. Only what is explicitly required of that snapshot is checked. */
    public static Builder on(Snapshot snapshot) {
        return new Builder(snapshot);
    }

    /** The transaction as it is sent and logged. */
    public byte[] encode() {
        byte[] json = Json.toBytes(this);
        boolean stages = puts.size() == 1 && puts.getFirst().key().startsWith(STAGED_PREFIX);
        boolean migrates = puts.stream().anyMatch(put -> put.key().equals(Migration.KEY));
        int limit = stages || migrates ? STAGING_BYTES_MAX : BYTES_MAX;
        if (json.length > limit) {
            throw new TransactionTooLarge(json.length, limit);
        }
        return json;
    }

    /** The same transaction with one more condition. */
    public Transaction requiring(Condition condition) {
        List<Condition> all = new ArrayList<>(conditions);
        all.add(condition);
        return new Transaction(requestId, baseRevision, all, puts, deletes, sweeps);
    }

    Transaction putting(Put put) {
        List<Put> all = new ArrayList<>(puts);
        all.add(put);
        return new Transaction(requestId, baseRevision, conditions, all, deletes, sweeps);
    }

    public boolean writesNothing() {
        return puts.isEmpty() && deletes.isEmpty() && sweeps.isEmpty();
    }

    /** The snapshot with this transaction's writes, made at the given revision. The conditions are not looked at. */
    public Snapshot applyTo(Snapshot snapshot, long revision) {
        Snapshot swept = snapshot;
        for (Sweep sweep : sweeps) {
            swept = sweep.applyTo(swept, revision);
        }
        List<Entry> written = puts.stream()
                .map(put -> new Entry(put.key(), put.json(), revision, put.roots()))
                .toList();
        return swept.advance(revision, written, deletes);
    }

    /** Collects conditions and writes. If a key is put or deleted more than once, the last write wins. */
    public static final class Builder {
        private final Snapshot snapshot;
        private final List<Condition> conditions = new ArrayList<>();
        private final Map<String, Put> puts = new LinkedHashMap<>();
        private final Set<String> deletes = new LinkedHashSet<>();
        private final List<Sweep> sweeps = new ArrayList<>();
        private final String requestId = UUID.randomUUID().toString();

        private Builder(Snapshot snapshot) {
            this.snapshot = snapshot;
        }

        public Snapshot snapshot() {
            return snapshot;
        }

        /** Stands for the {@link CommitDate} in what this transaction puts. It is good for nothing else. */
        public Instant commitDate() {
            return new CommitDate(requestId).standIn();
        }

        public Builder require(Condition condition) {
            conditions.add(condition);
            return this;
        }

        /** Requires that the key is as in the snapshot: at the same revision, or still absent. */
        public Builder requireUnchanged(String key) {
            return snapshot.get(key)
                    .map(entry -> requireRevision(key, entry.revision()))
                    .orElseGet(() -> requireAbsent(key));
        }

        /** Requires that no key under the prefix differs from the snapshot. */
        public Builder requireUnchangedUnder(String prefix) {
            return require(new Condition.PrefixUnchanged(
                    prefix, snapshot.revision(), snapshot.scan(prefix).size()));
        }

        public Builder requireRevision(String key, long revision) {
            return require(new Condition.AtRevision(key, revision));
        }

        public Builder requireAbsent(String key) {
            return require(new Condition.Absent(key));
        }

        public Builder requirePresent(String key) {
            return require(new Condition.Present(key));
        }

        /** Writes a value, as JSON, that keeps no file alive. */
        public Builder put(String key, Object value) {
            return put(key, value, List.of());
        }

        /** Writes a value, as JSON, and replaces the files that the key keeps alive. */
        public Builder put(String key, Object value, Collection<String> roots) {
            deletes.remove(key);
            puts.put(key, new Put(key, Json.write(value), List.copyOf(roots)));
            return this;
        }

        public Builder delete(String key) {
            puts.remove(key);
            deletes.add(key);
            return this;
        }

        /** Deletes all that is under the prefix when the transaction commits, apart from what it puts there itself. */
        public Builder deleteUnder(String prefix) {
            sweeps.add(new Sweep(prefix, Optional.empty()));
            return this;
        }

        /** Gives all that is under one prefix the other instead, in place of any entries that have those keys. */
        public Builder moveUnder(String from, String to) {
            sweeps.add(new Sweep(from, Optional.of(to)));
            return this;
        }

        public Transaction build() {
            return new Transaction(
                    requestId,
                    snapshot.revision(),
                    conditions,
                    List.copyOf(puts.values()),
                    List.copyOf(deletes),
                    sweeps);
        }
    }
}
