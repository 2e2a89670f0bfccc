package dev.weft.sql.io.backup;

import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Iterables;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.model.Models;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The rules by which a backup's records enter a catalog. A large backup takes several transactions. What a user can
 * name comes last, so that no table or model is seen without its versions and rights; and a mark lets the same backup
 * finish a restore that broke off.
 */
final class RestoreRules {
    private static final String UNDER_WAY = "restore/origin";
    private static final List<String> NAMED = List.of("schema/", "table/", Models.PREFIX);
    private static final List<String> LAST = List.of("schema/", "table/", Models.PREFIX, "schedule/");
    /** The size of one batch of records. A transaction may take 1 MB, and quoting can double a record. */
    private static final int BATCH_CHARACTERS = 256 << 10;

    private RestoreRules() {}

    /** Divides the records into at least one batch, in the order in which to install them. */
    static List<List<Put>> batches(BackupListing listing) {
        List<Put> ordered = listing.records().stream()
                .filter(record -> !BackupListing.isOfTheCluster(record.key()))
                .map(record -> Rights.restored(record, listing.revision()))
                .sorted(Comparator.comparingInt(record -> Iterables.indexOf(LAST, record.key()::startsWith)))
                .toList();
        List<List<Put>> batches = new ArrayList<>(List.of(new ArrayList<>()));
        int characters = 0;
        for (Put record : ordered) {
            int size = Json.write(record).length();
            if (characters > 0 && characters + size > BATCH_CHARACTERS) {
                batches.add(new ArrayList<>());
                characters = 0;
            }
            batches.getLast().add(record);
            characters += size;
        }
        return batches;
    }

    static Transaction.Builder install(Snapshot snapshot, String origin, List<Put> batch, boolean last) {
        Transaction.Builder transaction = requireFresh(Transaction.on(snapshot), origin);
        batch.forEach(record -> transaction.put(record.key(), new RawValue(record.json()), record.roots()));
        return last ? transaction.delete(UNDER_WAY) : transaction.put(UNDER_WAY, origin);
    }

    static Transaction.Builder requireFresh(Transaction.Builder transaction, String origin) {
        Snapshot snapshot = transaction.snapshot();
        Optional<String> underWay = snapshot.get(UNDER_WAY, String.class);
        boolean allowed = underWay.map(origin::equals)
                .orElseGet(() ->
                        NAMED.stream().allMatch(prefix -> snapshot.scan(prefix).isEmpty()));
        if (!allowed) {
            throw new ClusterException(
                    "A backup can be restored only into a cluster with no schemas, tables or models");
        }
        NAMED.forEach(transaction::requireUnchangedUnder);
        return transaction.requireUnchanged(UNDER_WAY);
    }
}
