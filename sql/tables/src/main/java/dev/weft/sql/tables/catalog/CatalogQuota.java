package dev.weft.sql.tables.catalog;

import static io.airlift.units.DataSize.succinctBytes;
import static io.trino.spi.StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelFootprint;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import io.trino.spi.TrinoException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps what users define from outgrowing the gateways, which hold the whole catalog in memory. Whatever makes the
 * catalog smaller always passes. Training's own commits are never asked, so a job is charged for them when it starts.
 * Dropped tables have a {@link DroppedQuota} of their own.
 */
public final class CatalogQuota {
    private static final int HEAP_PER_BYTE = 32;

    /**
     * The most that the catalog may hold. A gateway keeps each record as text and as objects, and copies them all to
     * write a snapshot.
     */
    private static final long BYTES_MAX = Heap.BYTES / HEAP_PER_BYTE;

    private static final long RECORD_BYTES_MAX = 1 << 20;
    private static final int KEY_LENGTH_MAX = 2048;

    /** What a record costs besides its text. */
    private static final int RECORD_OVERHEAD_BYTES = 100;

    private CatalogQuota() {}

    /** Throws if a change would take the catalog or one of its owners beyond their limits. */
    public static Transaction.Builder checked(Transaction.Builder change) {
        check(change.snapshot(), change.build());
        return change;
    }

    /** Does as {@link #checked} does, for a transaction that was made from this snapshot. */
    public static void check(Snapshot before, Transaction change) {
        Snapshot after = change.applyTo(before, before.revision());
        List<String> put = change.puts().stream().map(Transaction.Put::key).toList();
        Stream<String> swept = change.sweeps().stream()
                .flatMap(sweep -> before.scan(sweep.prefix()).stream())
                .map(Entry::key);
        List<Entry> written = entries(after, put.stream());
        if (bytes(written) <= bytes(entries(before, Streams.concat(put.stream(), change.deletes().stream(), swept)))) {
            return;
        }
        written.forEach(entry -> requireModest(entry, before.get(entry.key())));
        Map<String, Long> toCome = ModelFootprint.bytesToCome(after);
        long total = total(after, toCome);
        if (total > BYTES_MAX) {
            throw refusal("The catalog is full, with %s of definitions".formatted(succinctBytes(total)));
        }
        // No owner may hold more than is left free. So one can take half, a second a quarter, and it takes very many to
        // fill the catalog.
        if (total > BYTES_MAX / 2) {
            Supplier<Map<String, Long>> earlier =
                    Suppliers.memoize(() -> bytesByOwner(before, ModelFootprint.bytesToCome(before)));
            bytesByOwner(after, toCome).forEach((owner, bytes) -> {
                if (!owner.equals(Accounts.ADMIN)
                        && bytes > BYTES_MAX - total
                        && bytes > earlier.get().getOrDefault(owner, 0L)) {
                    throw refusal("%s owns more of the catalog than is left for everyone else".formatted(owner));
                }
            });
        }
    }

    /** The least heap of a gateway on which this catalog is not full. */
    public static long heapNeededBy(Snapshot snapshot) {
        return HEAP_PER_BYTE * total(snapshot, ModelFootprint.bytesToCome(snapshot));
    }

    private static long total(Snapshot snapshot, Map<String, Long> toCome) {
        return bytes(snapshot.scan(""))
                - size(DroppedTable.allIn(snapshot).stream().flatMap(dropped -> dropped.parts(snapshot)))
                + toCome.values().stream().mapToLong(Long::longValue).sum();
    }

    private static void requireModest(Entry entry, Optional<Entry> old) {
        if (entry.key().length() > KEY_LENGTH_MAX && old.isEmpty()) {
            throw new TrinoException(GENERIC_INSUFFICIENT_RESOURCES, "The name is too long; nothing was changed");
        }
        // What was stored before there was a limit stays usable.
        if (length(entry) > RECORD_BYTES_MAX
                && !entry.key().startsWith(Tables.HISTORY)
                && old.filter(was -> length(was) > RECORD_BYTES_MAX).isEmpty()) {
            throw new TrinoException(
                    GENERIC_INSUFFICIENT_RESOURCES,
                    "A definition with its comments may take at most %s; nothing was changed"
                            .formatted(succinctBytes(RECORD_BYTES_MAX)));
        }
    }

    /** Charges each object with all that hangs on it to its owner. What has no owner is made by administrators. */
    private static Map<String, Long> bytesByOwner(Snapshot snapshot, Map<String, Long> toComeByModel) {
        Map<String, Long> owned = new HashMap<>();
        BiConsumer<String, Long> charge = (object, bytes) ->
                Rights.of(snapshot, object).owner().ifPresent(owner -> owned.merge(owner, bytes, Long::sum));
        for (String object : Rights.under(snapshot, "").keySet()) {
            List<Entry> records = entries(snapshot, Stream.of(object, Rights.key(object)));
            charge.accept(object, bytes(records) + bytes(partsOf(object, snapshot)));
        }
        toComeByModel.forEach((model, bytes) -> charge.accept(Models.key(model), bytes));
        for (Entry job : snapshot.scan(Jobs.PREFIX)) {
            owned.merge(job.as(Job.class).terms().user(), bytes(List.of(job)), Long::sum);
        }
        return owned;
    }

    private static List<Entry> partsOf(String object, Snapshot snapshot) {
        if (object.startsWith(Models.PREFIX)
                && snapshot.get(object, Model.class).orElse(null) instanceof Model model) {
            return ModelFootprint.records(snapshot, model);
        }
        if (Tables.isRelationKey(object)
                && snapshot.get(object, Relation.class).orElse(null) instanceof Relation.Table table) {
            return snapshot.scan(Tables.historyPrefix(table));
        }
        return List.of();
    }

    private static List<Entry> entries(Snapshot snapshot, Stream<String> keys) {
        return keys.distinct().flatMap(key -> snapshot.get(key).stream()).toList();
    }

    private static long bytes(List<Entry> entries) {
        return size(entries.stream().filter(entry -> !DroppedTable.owns(entry.key())));
    }

    static long size(Stream<Entry> entries) {
        return entries.mapToLong(entry -> RECORD_OVERHEAD_BYTES + entry.key().length() + length(entry))
                .sum();
    }

    private static int length(Entry entry) {
        return Tables.isRelationKey(entry.key()) && entry.as(Relation.class) instanceof Relation.View view
                ? view.charge().orElse(entry.json().length())
                : entry.json().length();
    }

    private static TrinoException refusal(String reason) {
        return new TrinoException(
                GENERIC_INSUFFICIENT_RESOURCES,
                reason + "; nothing was changed. Drop tables, views or models, or lower keep_versions or keep_jobs");
    }
}
