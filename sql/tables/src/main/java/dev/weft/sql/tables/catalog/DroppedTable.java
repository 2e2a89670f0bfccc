package dev.weft.sql.tables.catalog;

import com.google.common.collect.Streams;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import io.trino.spi.connector.SchemaTableName;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A table that can be brought back. Its record and its rights have moved under a prefix that says when it was dropped
 * and who owned its schema. Its history has stayed where it was. If that takes much of the catalog, it is then {@linkplain #shelve shelved}.
 *
 * @param revision the catalog's revision when it was dropped
 * @param schemaOwner is absent if the schema had none, or an earlier release dropped the table, and blank if that account is gone
 * @param relation may also be a view of a dropped schema, which is not brought back. A shelved table lacks its definition
 */
public record DroppedTable(
        String key,
        SchemaTableName name,
        long revision,
        Instant droppedAt,
        Optional<String> schemaOwner,
        Relation relation) {
    /** A table that takes no more of the catalog is not worth shelving. */
    public static final long SMALL_BYTES = 2048;

    private static final int DISOWNED_BYTES_MAX = 256 << 10;
    private static final TableDefinition NO_DEFINITION =
            new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.empty());
    private static final Pattern KEY =
            Pattern.compile(Rights.DROPPED + "(\\d+)-(\\d+)(?:-([^/]*))?/(.*)", Pattern.DOTALL);

    /** The content of the file that holds a shelved table's definition. */
    private record Shelved(int format, TableDefinition definition) {
        static final int FORMAT = 1;
    }

    /** What a transaction puts before the keys of the tables that it drops. */
    static String prefix(Transaction.Builder change, String schema) {
        String owner = Rights.of(change.snapshot(), Tables.schemaKey(schema))
                .owner()
                .map(login -> "-" + Tables.escape(login))
                .orElse("");
        return Rights.DROPPED
                + "%019d-%d%s/"
                        .formatted(
                                change.snapshot().revision(),
                                change.commitDate().toEpochMilli(),
                                owner);
    }

    /** Whether a key is that of a dropped table, or of its rights. */
    static boolean owns(String key) {
        return Rights.objectOf(key).orElse(key).startsWith(Rights.DROPPED);
    }

    /** All of them, in the order in which they were dropped. */
    public static List<DroppedTable> allIn(Snapshot snapshot) {
        return snapshot.scan(Rights.DROPPED).stream().map(DroppedTable::of).toList();
    }

    /** Those that are no views. */
    public static List<DroppedTable> tablesIn(Snapshot snapshot) {
        return allIn(snapshot).stream()
                .filter(dropped -> dropped.relation instanceof Relation.Table)
                .toList();
    }

    private static DroppedTable of(Entry entry) {
        MatchResult key = KEY.matcher(entry.key()).results().findFirst().orElseThrow();
        return new DroppedTable(
                entry.key(),
                Tables.nameOf(key.group(4)),
                Long.parseLong(key.group(1)),
                Instant.ofEpochMilli(Long.parseLong(key.group(2))),
                Optional.ofNullable(key.group(3)).map(Tables::unescape),
                entry.as(Relation.class));
    }

    /** Its owner, unless that account has been dropped. */
    public Optional<String> owner(Snapshot snapshot) {
        return Rights.of(snapshot, key)
                .owner()
                .filter(owner -> !Accounts.isFormerUser(snapshot, Accounts.userOf(owner)));
    }

    /** Its owner, and the present or else the last owner of the schema in which it was dropped. */
    public Stream<String> managers(Snapshot snapshot) {
        Optional<String> ofSchema = (isSchemaStillThere(snapshot)
                        ? Rights.of(snapshot, Tables.schemaKey(name.getSchemaName()))
                                .owner()
                        : schemaOwner)

                // A whole restore replaces the users, and leaves earlier drops without rights.
                .filter(_ -> snapshot.get(Rights.key(key)).isPresent());
        return Stream.concat(owner(snapshot).stream(), ofSchema.stream());
    }

    /** Whether the schema of its name is the one in which it was dropped. */
    public boolean isSchemaStillThere(Snapshot snapshot) {
        return Tables.schemaExists(snapshot, name.getSchemaName())
                && Rights.of(snapshot, Tables.schemaKey(name.getSchemaName())).since() < revision;
    }

    /**
     * Takes the next of a schema's dropped tables from its owner, ahead of a handover, so that one which breaks off leaves her no claim. It writes
     * nothing once all are done. Those of a schema that has left its name are taken too, if it may have been renamed to this one.
     *
     * @param before the schema's rights before the handover
     */
    public static void releaseNext(Transaction.Builder change, String schema, Rights before) {
        Snapshot snapshot = change.snapshot();
        allIn(snapshot).stream()
                .filter(dropped -> dropped.schemaOwner.filter(before::isOwnedBy).isPresent())
                .filter(dropped -> dropped.isSchemaStillThere(snapshot)
                        ? dropped.name.getSchemaName().equals(schema)
                        : before.since() >= dropped.revision)
                .findFirst()
                .ifPresent(dropped -> dropped.setSchemaOwner(change, ""));
    }

    /** Notes a schema's new owner with the next of its dropped tables. It writes nothing once all are done, or if the schema has passed on. */
    public static void handOverNext(Transaction.Builder change, String schema, String receiver) {
        Snapshot snapshot = change.snapshot();
        Rights now = Rights.of(snapshot, Tables.schemaKey(schema));
        if (now.isOwnedBy(receiver)) {
            change.requireUnchanged(Rights.key(Tables.schemaKey(schema)));
            allIn(snapshot).stream()
                    .filter(dropped ->
                            dropped.name.getSchemaName().equals(schema) && dropped.isSchemaStillThere(snapshot))
                    .filter(dropped -> dropped.schemaOwner
                            .filter(login -> !now.isOwnedBy(login))
                            .isPresent())
                    .findFirst()
                    .ifPresent(dropped -> dropped.setSchemaOwner(change, receiver));
        }
    }

    /**
     * Takes a name off some of the given tables, so that a later account of that name has no claim to them. It writes nothing once
     * none of them has it.
     */
    public static void disownSome(Transaction.Builder change, List<DroppedTable> tables, String user) {
        int bytes = 0;
        for (DroppedTable dropped : tables) {
            Rights rights = Rights.of(change.snapshot(), dropped.key);
            if (rights.isOwnedBy(user) && bytes < DISOWNED_BYTES_MAX) {
                change.requireUnchanged(Rights.key(dropped.key)).put(Rights.key(dropped.key), rights.withoutOwner());
                bytes += Json.toBytes(List.of(dropped.key, dropped.key, rights)).length;
            }
        }
        if (bytes == 0) {
            tables.stream()
                    .filter(dropped -> dropped.schemaOwner.map(Accounts::userOf).equals(Optional.of(user)))
                    .findFirst()
                    .ifPresent(dropped -> dropped.setSchemaOwner(change, ""));
        }
    }

    /** Moves all that was dropped together with it. */
    private void setSchemaOwner(Transaction.Builder change, String login) {
        MatchResult parts = KEY.matcher(key).results().findFirst().orElseThrow();
        String from = key.substring(0, parts.start(4));
        String to = key.substring(0, parts.start(3)) + Tables.escape(login) + "/";
        Rights.moveUnder(change.requireUnchangedUnder(from).moveUnder(from, to), from, to);
    }

    /** Whether it has been seen to lie dropped for so long. */
    public boolean hasOutlived(Snapshot snapshot, Duration retention) {
        return snapshot.get(key).orElseThrow().revision() <= Ages.in(snapshot).lastRevisionAged(retention);
    }

    /** What it takes in the catalog, with its rights and its earlier versions. */
    public long bytesIn(Snapshot snapshot) {
        Stream<Entry> own = Stream.of(key, Rights.key(key)).flatMap(name -> snapshot.get(name).stream());
        return CatalogQuota.size(Stream.concat(own, parts(snapshot)));
    }

    /** The records that belong to it by its id. */
    Stream<Entry> parts(Snapshot snapshot) {
        return relation instanceof Relation.Table table
                ? TableHistory.prefixes(table).stream().flatMap(prefix -> snapshot.scan(prefix).stream())
                : Stream.empty();
    }

    public boolean isShelved() {
        return table().current().definition().equals(NO_DEFINITION);
    }

    /** Moves its definition into a file. The records of its earlier versions rely on that, so they must be gone by then. */
    public void shelve(Transaction.Builder change, Store store, Lease lease) {
        Relation.Table table = table();
        byte[] content = Json.pack(new Shelved(Shelved.FORMAT, table.current().definition()));
        FileRef file = store.write(lease, CopyPlacement.table().byKey(table.id().hashCode()), ByteBuffer.wrap(content))
                .ref();
        rewrite(change, table.id(), NO_DEFINITION)
                .put(TableHistory.definitionKey(table), file, FileRef.names(List.of(file)));
    }

    /** The table as it was dropped. */
    public Relation.Table whole(Snapshot snapshot, Store store) {
        if (!isShelved()) {
            return table();
        }
        FileRef file =
                snapshot.get(TableHistory.definitionKey(table()), FileRef.class).orElseThrow();
        Shelved shelved = Json.unpack(store.readAll(file), Shelved.class);
        UnknownFormat.check("A dropped table's definition", shelved.format(), Shelved.FORMAT);
        return with(table().id(), shelved.definition());
    }

    /** Gives it a new id, and so leaves its own to a table that is restored. */
    public void giveUpId(Transaction.Builder change) {
        String id = UUID.randomUUID().toString();
        TableDefinition definition = table().current().definition();
        Streams.forEachPair(
                TableHistory.prefixes(table()).stream(),
                TableHistory.prefixes(with(id, definition)).stream(),
                change::moveUnder);
        rewrite(change, id, definition);
    }

    private Transaction.Builder rewrite(Transaction.Builder change, String id, TableDefinition definition) {
        return change.requireUnchanged(key)
                .put(key, with(id, definition), table().current().rootNames());
    }

    private Relation.Table with(String id, TableDefinition definition) {
        Relation.Table table = table();
        TableVersion last = table.current();
        return new Relation.Table(
                id,
                table.definedAt(),
                table.changedAt(),
                table.keepVersions(),
                new TableVersion(last.number(), last.committedAt(), last.operation(), definition, last.roots()),
                table.sameAs(),
                table.restoredAt());
    }

    /** Its record, if it is no view. */
    public Relation.Table table() {
        return (Relation.Table) relation;
    }

    /**
     * Gives up what is lost, if it still lies dropped. Returns how many rows went.
     *
     * @param giveUp takes the lost versions out of its history, and returns the roots that remain
     */
    long writeOff(Transaction.Builder change, Set<FileRef> lost, Function<Relation.Table, List<Subtree>> giveUp) {
        Snapshot snapshot = change.snapshot();
        if (snapshot.get(key).isEmpty()) {
            return 0;
        }
        DroppedTable now = of(snapshot.get(key).orElseThrow());
        Relation.Table table = now.table();
        TableVersion last = table.current();
        String shelf = TableHistory.definitionKey(table);
        if (snapshot.get(shelf, FileRef.class).filter(lost::contains).isPresent()) {
            now.purge(change);
            return last.rows();
        }
        List<Subtree> roots = giveUp.apply(table);
        var rest = new TableVersion(
                last.number() + 1, change.commitDate(), TableOperation.CHANGE, last.definition(), roots);
        change.requireUnchanged(key);
        TableHistory.prefixes(table).forEach(change::requireUnchangedUnder);
        if (!roots.equals(last.roots())) {
            change.put(
                    key,
                    new Relation.Table(table.id(), table.definedAt(), rest.number(), table.keepVersions(), rest)
                            .restoredAt(table.restoredAt()),
                    rest.rootNames());
        }
        return last.rows() - rest.rows();
    }

    /** Deletes it for good. */
    public void purge(Transaction.Builder change) {
        Rights.end(change.requireUnchanged(key).delete(key), key);
        if (relation instanceof Relation.Table table) {
            TableHistory.forget(change, table);
        }
    }
}
