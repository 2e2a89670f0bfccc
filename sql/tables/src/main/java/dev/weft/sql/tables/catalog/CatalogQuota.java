package dev.weft.sql.tables.catalog;

import static io.airlift.units.DataSize.succinctBytes;
import static io.trino.spi.StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES;

import dev.weft.cluster.base.Heap;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import io.trino.spi.TrinoException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps what users define from outgrowing the gateways, which hold the whole catalog in memory. Whatever makes the
 * catalog smaller always passes, and training's own commits are never asked.
 */
public final class CatalogQuota {
    /**
     * The most that the catalog may hold. A gateway keeps each record as text and as objects, and copies them all to
     * write a snapshot.
     */
    private static final long BYTES_MAX = Heap.BYTES / 32;

    private static final long RECORD_BYTES_MAX = 1 << 20;
    private static final int KEY_LENGTH_MAX = 2048;

    /** What a record costs besides its text. */
    private static final int RECORD_OVERHEAD_BYTES = 100;

    private CatalogQuota() {}

    /** Returns the transaction, or throws if it would take the catalog or one of its owners beyond their limits. */
    public static Transaction checked(Snapshot before, Transaction change) {
        List<Entry> written = change.puts().stream()
                .map(put -> new Entry(put.key(), put.json(), 0, put.roots()))
                .toList();
        Stream<String> touched = Stream.concat(written.stream().map(Entry::key), change.deletes().stream());
        long growth = bytes(written)
                - bytes(touched.flatMap(key -> before.get(key).stream()).toList());
        if (growth <= 0) {
            return change;
        }
        written.forEach(entry -> requireModest(entry, before.get(entry.key())));
        Snapshot after = before.advance(before.revision(), written, change.deletes());
        long total = bytes(after.scan(""));
        if (total > BYTES_MAX) {
            throw refusal("The catalog is full, with %s of definitions".formatted(succinctBytes(total)));
        }
        // No owner may hold more than is left free. So one can take half, a second a quarter, and it takes very many to
        // fill the catalog.
        if (total > BYTES_MAX / 2) {
            written.stream()
                    .flatMap(entry -> Rights.of(after, entry.key()).owner().stream())
                    .distinct()
                    .filter(owner -> !owner.equals(Accounts.ADMIN) && bytesOwnedBy(owner, after) > BYTES_MAX - total)
                    .findAny()
                    .ifPresent(owner -> {
                        throw refusal("%s owns more of the catalog than is left for everyone else".formatted(owner));
                    });
        }
        return change;
    }

    private static void requireModest(Entry entry, Optional<Entry> old) {
        if (entry.key().length() > KEY_LENGTH_MAX && old.isEmpty()) {
            throw new TrinoException(GENERIC_INSUFFICIENT_RESOURCES, "The name is too long; nothing was changed");
        }
        // What was stored before there was a limit stays usable.
        if (entry.json().length() > RECORD_BYTES_MAX
                && !entry.key().startsWith(Tables.HISTORY)
                && old.filter(was -> was.json().length() > RECORD_BYTES_MAX).isEmpty()) {
            throw new TrinoException(
                    GENERIC_INSUFFICIENT_RESOURCES,
                    "A definition with its comments may take at most %s; nothing was changed"
                            .formatted(succinctBytes(RECORD_BYTES_MAX)));
        }
    }

    private static long bytesOwnedBy(String owner, Snapshot snapshot) {
        List<Entry> owned = new ArrayList<>();
        Rights.under(snapshot, "").forEach((key, rights) -> {
            if (rights.isOwnedBy(owner) && snapshot.get(key).orElse(null) instanceof Entry entry) {
                owned.add(entry);
                if (Tables.isRelationKey(key) && entry.as(Relation.class) instanceof Relation.Table table) {
                    owned.addAll(snapshot.scan(Tables.historyPrefix(table)));
                }
            }
        });
        return bytes(owned);
    }

    private static long bytes(List<Entry> entries) {
        return entries.stream()
                .mapToLong(entry -> RECORD_OVERHEAD_BYTES
                        + entry.key().length()
                        + entry.json().length())
                .sum();
    }

    private static TrinoException refusal(String reason) {
        return new TrinoException(
                GENERIC_INSUFFICIENT_RESOURCES,
                reason + "; nothing was changed. Drop tables, views or models, or lower keep_versions");
    }
}
