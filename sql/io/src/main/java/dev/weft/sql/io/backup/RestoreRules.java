package dev.weft.sql.io.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Lists;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.TablePointers;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.RecentMerge;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.store.Lease;
import dev.weft.training.model.Models;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The rules by which a backup's records enter a catalog. They may be too many for one transaction, so they are first
 * staged where nothing looks for them. One last transaction moves them all into place, if that is still free.
 * So a restore that breaks off has changed nothing, and none overwrites a table.
 */
final class RestoreRules {
    private static final String PREFIX = "restore/";
    private static final String STAGING = PREFIX + "staging";
    private static final String STAGED = Transaction.STAGED_PREFIX;

    static final List<String> NAMED = List.of("schema/", "table/", Models.PREFIX);

    /** What an empty cluster may have of its own, and what gives way to the backup's: users, grants and attached catalogs. */
    static final List<String> REPLACED = List.of("account/", "rights/", "attached/");

    /** The size of one batch of records. A transaction may take 1 MB, and adds to each key. */
    private static final int BATCH_BYTES = 256 << 10;

    /** The restore whose records are staged. It has been given up once its lease has ended. */
    private record Staging(String id, String lease) {}

    /** There is one stage, and the restore that came to it last has it. */
    static final class Overtaken extends ClusterException {
        Overtaken() {
            super("Another restore has begun meanwhile, so this one has restored nothing");
        }
    }

    /** Where restored records go. */
    interface Place {
        /** Refuses unless the place is free, and makes the transaction depend on that. */
        Transaction.Builder requireFree(Transaction.Builder change);

        /** Deletes what gives way to the records. */
        default void clear(Transaction.Builder change) {}
    }

    /** The place of a whole backup, which is an empty cluster. */
    static final Place WHOLE = new Place() {
        @Override
        public Transaction.Builder requireFree(Transaction.Builder change) {
            return requireEmpty(change);
        }

        @Override
        public void clear(Transaction.Builder change) {
            REPLACED.forEach(change::deleteUnder);
            change.deleteUnder(RecentMerge.PREFIX);
        }
    };

    private RestoreRules() {}

    /** A backup's records as another cluster must hold them. */
    static List<Put> adapted(BackupListing listing) {
        return TablePointers.restored(listing.records(), listing.cluster()).stream()
                .filter(record -> !BackupListing.isOfTheCluster(record.key()))
                .map(record -> Rights.restored(record, listing.revision()))
                .toList();
    }

    /** Does it again, once the stage is free, if another restore overtakes this one. */
    static void installInTurn(Catalog catalog, Lease lease, Place place, List<Put> records, Runnable pause) {
        while (true) {
            try {
                install(catalog, lease, place, records);
                return;
            } catch (Overtaken _) {
                do {
                    pause.run();
                } while (isInUse(catalog.snapshot()));
            }
        }
    }

    static void install(Catalog catalog, Lease lease, Place place, List<Put> records) {
        var staging = new Staging(UUID.randomUUID().toString(), lease.key());
        catalog.update(snapshot -> lease.guard(place.requireFree(Transaction.on(snapshot)))
                .deleteUnder(STAGED)
                .put(STAGING, staging)
                .build());
        freeIds(catalog, lease, place, staging, records);
        for (List<Put> batch : batches(Lists.transform(records, record -> stamped(record, lease.number())))) {
            proceed(catalog, lease, place, staging, change -> {
                batch.forEach(record -> change.put(STAGED + record.key(), new RawValue(record.json()), record.roots()));
                return change;
            });
        }
        proceed(catalog, lease, place, staging, change -> {
            place.clear(change);
            return change.moveUnder(STAGED, "").delete(STAGING);
        });
    }

    /** A write that began before its table was dropped must not take the restored table for the same. */
    private static Put stamped(Put record, long revision) {
        return Tables.isRelationKey(record.key())
                        && Json.read(record.json(), JsonNode.class).has("definedAt")
                ? new Put(
                        record.key(),
                        Json.write(
                                Json.read(record.json(), Relation.Table.class).restoredAt(revision)),
                        record.roots())
                : record;
    }

    /** A dropped table may be a later state of one in the backup. It takes another id, so that each has its own history. */
    private static void freeIds(Catalog catalog, Lease lease, Place place, Staging staging, List<Put> records) {
        Set<String> ids = records.stream()
                .filter(record -> Tables.isRelationKey(record.key()))
                .map(record ->
                        Json.read(record.json(), JsonNode.class).path("id").asText())
                .collect(Collectors.toSet());
        Function<Snapshot, Optional<DroppedTable>> inTheWay = snapshot -> DroppedTable.tablesIn(snapshot).stream()
                .filter(dropped -> ids.contains(dropped.table().id()))
                .findFirst();
        Snapshot seen;
        do {
            seen = proceed(catalog, lease, place, staging, change -> {
                inTheWay.apply(change.snapshot()).ifPresent(dropped -> dropped.giveUpId(change));
                return change;
            });
        } while (inTheWay.apply(seen).isPresent());
    }

    /** Deletes what a restore that broke off has staged, so that its files can be collected. */
    static void discardAbandoned(Catalog catalog) {
        if (isAbandoned(catalog.latest())) {
            catalog.update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot).requireUnchanged(STAGING);
                return (isAbandoned(snapshot) ? change.deleteUnder(STAGED).delete(STAGING) : change).build();
            });
        }
    }

    private static Transaction.Builder requireEmpty(Transaction.Builder change) {
        if (!isEmpty(change.snapshot())) {
            throw new ClusterException(
                    "A backup can be restored only into a cluster with no schemas, tables or models");
        }
        NAMED.forEach(change::requireUnchangedUnder);
        return change;
    }

    static boolean isEmpty(Snapshot snapshot) {
        return NAMED.stream().allMatch(prefix -> snapshot.last(prefix).isEmpty());
    }

    /** Whether a restore has left its checkpoints or staged records. */
    static boolean hasBegun(Snapshot snapshot) {
        return snapshot.last(PREFIX).isPresent();
    }

    private static boolean isInUse(Snapshot snapshot) {
        return snapshot.get(STAGING).isPresent() && !isAbandoned(snapshot);
    }

    private static boolean isAbandoned(Snapshot snapshot) {
        return snapshot.get(STAGING, Staging.class)
                .filter(staging -> snapshot.get(staging.lease()).isEmpty())
                .isPresent();
    }

    private static Snapshot proceed(
            Catalog catalog, Lease lease, Place place, Staging staging, UnaryOperator<Transaction.Builder> step) {
        return catalog.update(snapshot -> {
            Transaction.Builder change = lease.guard(place.requireFree(Transaction.on(snapshot)));
            if (!snapshot.get(STAGING, Staging.class).equals(Optional.of(staging))) {
                throw new Overtaken();
            }
            return step.apply(change.requireUnchanged(STAGING)).build();
        });
    }

    private static List<List<Put>> batches(List<Put> records) {
        List<List<Put>> batches = new ArrayList<>();
        int bytes = 0;
        for (Put record : records) {
            int size = Json.toBytes(record).length;
            if (batches.isEmpty() || bytes + size > BATCH_BYTES) {
                batches.add(new ArrayList<>());
                bytes = 0;
            }
            batches.getLast().add(record);
            bytes += size;
        }
        return batches;
    }
}
