package dev.weft.sql.lake.parquet;

import dev.weft.sql.lake.folder.EntityTags;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.metastore.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Lists each table once for a transaction, so that a statement reads the very files that it was planned with. Hive asks for
 * them in three ways, none of which names the transaction: during a call of ours, with a table's description, or with a query's id.
 */
final class Listings {
    /** The parameter of a table's description that names the transaction for which it was made. */
    private static final String TRANSACTION = "transaction";

    private final ScopedValue<OfTransaction> calling = ScopedValue.newInstance();
    private final Map<String, OfTransaction> byTransactionOrQuery = new ConcurrentHashMap<>();
    private final LakeFolder folder;
    private final Manifests manifests;

    Listings(Manifests manifests) {
        this.folder = manifests.folder();
        this.manifests = manifests;
    }

    Manifests manifests() {
        return manifests;
    }

    OfTransaction begin() {
        var transaction = new OfTransaction();
        byTransactionOrQuery.put(transaction.id, transaction);
        return transaction;
    }

    /** The listing for the transaction on whose behalf this thread calls Hive, and otherwise a new one. */
    TableListing of(Location table) {
        return (calling.isBound() ? calling.get() : new OfTransaction()).of(table);
    }

    /** Gives the calling transaction a listing, unless it has one. */
    void fix(Location table, Supplier<TableListing> listing) {
        calling.get().tables.computeIfAbsent(table, _ -> listing.get());
    }

    /** Notes the calling transaction in a table's description, for {@link #of(Table)}. */
    Table.Builder marked(Table.Builder table) {
        return calling.isBound() ? table.setParameter(TRANSACTION, calling.get().id) : table;
    }

    TableListing of(Table table) {
        return Optional.ofNullable(table.getParameters().get(TRANSACTION))
                .map(byTransactionOrQuery::get)
                .orElseGet(OfTransaction::new)
                .of(Location.of(table.getStorage().getLocation()));
    }

    /** The files that a query reads in the folder of a table or of a partition. */
    List<FileEntry> files(String query, Location location) {
        String[] tableAndPartition = (folder.pathWithin(folder.root(), location).orElseThrow() + "/").split("/", 2);
        OfTransaction transaction = Objects.requireNonNull(byTransactionOrQuery.get(query), "The statement has ended");
        List<FileEntry> files = transaction
                .of(folder.root().appendPath(tableAndPartition[0]))
                .files(tableAndPartition[1].replaceFirst("/$", ""));
        files.forEach(file -> EntityTags.of(file)
                .ifPresent(tag -> transaction.tags.put(file.location().toString(), tag)));
        return files;
    }

    final class OfTransaction {
        private final String id = UUID.randomUUID().toString();
        private final Map<Location, TableListing> tables = new ConcurrentHashMap<>();
        private final Map<String, String> tags = new ConcurrentHashMap<>();

        /** The ETag of a file that a scan has been given. */
        Optional<String> tagOf(String file) {
            return Optional.ofNullable(tags.get(file));
        }

        <T, X extends Throwable> T call(ScopedValue.CallableOp<T, X> work) throws X {
            return ScopedValue.where(calling, this).call(work);
        }

        void serve(String query) {
            byTransactionOrQuery.put(query, this);
        }

        void end() {
            byTransactionOrQuery.values().removeIf(this::equals);
        }

        private TableListing of(Location table) {
            return tables.computeIfAbsent(table, _ -> new TableListing(table, TableFiles.list(manifests, table)));
        }
    }
}
