package dev.weft.sql.tables.catalog;

import static io.trino.spi.StandardErrorCode.ALREADY_EXISTS;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.StandardErrorCode.SCHEMA_NOT_EMPTY;
import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.Relation.View;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.training.model.Models;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaNotFoundException;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableNotFoundException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The changes that can be made to schemas, tables and views. Each is a pure function that adds its conditions and
 * writes to a transaction, or refuses by throwing; after a conflict it is simply applied again to a newer snapshot.
 */
public final class TableRules {
    private TableRules() {}

    private record SchemaRecord(int format, String owner) {}

    public static void createSchema(Transaction.Builder change, String schema, String owner) {
        // A model is a schema too.
        if (Tables.schemaExists(change.snapshot(), schema)
                || Models.find(change.snapshot(), Tables.canonical(schema)).isPresent()) {
            throw new TrinoException(ALREADY_EXISTS, "Schema '%s' already exists".formatted(schema));
        }
        change.requireAbsent(Tables.schemaKey(schema))
                .requireAbsent(Models.key(Tables.canonical(schema)))
                .put(Tables.schemaKey(schema), new SchemaRecord(1, owner));
        Rights.begin(change, Tables.schemaKey(schema), owner, change.snapshot());
    }

    public static void dropSchema(Transaction.Builder change, String schema, boolean cascade) {
        removeSchema(change, schema);
        Collection<Relation> contents =
                Tables.relations(change.snapshot(), schema).values();
        if (!cascade && !contents.isEmpty()) {
            throw new TrinoException(SCHEMA_NOT_EMPTY, "Schema '%s' is not empty".formatted(schema));
        }
        // Naming each record could make the transaction too large.
        String dropped = DroppedTable.prefix(change, schema) + Tables.prefix(schema);
        Rights.moveUnder(change.moveUnder(Tables.prefix(schema), dropped), Tables.prefix(schema), dropped);
    }

    public static void renameSchema(Transaction.Builder change, String from, String to, String owner) {
        removeSchema(change, from);
        createSchema(change, to, owner);
        Rights.move(change, Tables.schemaKey(from), Tables.schemaKey(to));
        for (SchemaTableName name : Tables.relations(change.snapshot(), from).keySet()) {
            move(change, name, new SchemaTableName(to, name.getTableName()));
        }
    }

    public static void createTable(Transaction.Builder change, SchemaTableName name, Table created, boolean replace) {
        requirePlace(change, name, created);
        switch (Tables.relation(change.snapshot(), name).orElse(null)) {
            case null ->
                store(
                        change,
                        name,
                        new Table(
                                created.id(),
                                1,
                                0,
                                created.keepVersions(),
                                dated(change, 1, TableOperation.CREATE, created)));
            case Table old
            when replace -> {
                long number = old.current().number() + 1;
                TableVersion next = dated(change, number, TableOperation.REPLACE, created);
                succeed(
                        change,
                        name,
                        old,
                        new Table(old.id(), number, 0, created.keepVersions(), next).restoredAt(old.restoredAt()));
            }
            default -> throw exists(name);
        }
    }

    /** The table as it is now, provided that it is still the one that a statement saw when it began. */
    public static Table stillThere(Snapshot snapshot, SchemaTableName name, Table seen) {
        return Tables.table(snapshot, name)
                .filter(now -> now.id().equals(seen.id())
                        && now.definedAt() == seen.definedAt()
                        && now.restoredAt() == seen.restoredAt())
                .orElseThrow(() -> new TrinoException(
                        TRANSACTION_CONFLICT,
                        "Table '%s' was dropped, renamed or replaced meanwhile; nothing was changed".formatted(name)));
    }

    /**
     * Refuses if the table has been written to since the statement saw it. Replacing a table with rows read from itself
     * would otherwise undo those commits.
     */
    public static void requireUnwritten(Snapshot snapshot, SchemaTableName name, Table seen) {
        if (stillThere(snapshot, name, seen).current().number()
                != seen.current().number()) {
            throw new TrinoException(
                    TRANSACTION_CONFLICT,
                    "Another statement wrote to '%s' meanwhile; nothing was changed, try again".formatted(name));
        }
    }

    /** Adds a version to a table of the transaction's snapshot. */
    public static void commit(
            Transaction.Builder change,
            SchemaTableName name,
            Table table,
            TableOperation operation,
            TableDefinition definition,
            List<Subtree> roots) {
        TableVersion next =
                new TableVersion(table.current().number() + 1, change.commitDate(), operation, definition, roots);
        long changedAt = operation.changesRows() ? next.number() : table.changedAt();
        boolean sameRows = operation == TableOperation.ALTER
                && roots.equals(table.current().roots())
                && definition.essentials().equals(table.current().definition().essentials());
        Optional<String> sameAs = Optional.of(table.content()).filter(_ -> sameRows);
        succeed(
                change,
                name,
                table,
                new Table(
                        table.id(),
                        table.definedAt(),
                        changedAt,
                        table.keepVersions(),
                        next,
                        sameAs,
                        table.restoredAt()));
    }

    /** Gives the current version other files, which hold the same rows. */
    static void replaceFiles(Transaction.Builder change, SchemaTableName name, Table table, List<Subtree> roots) {
        TableVersion old = table.current();
        var same = new TableVersion(old.number(), old.committedAt(), old.operation(), old.definition(), roots);
        store(
                change,
                name,
                new Table(
                        table.id(),
                        table.definedAt(),
                        table.changedAt(),
                        table.keepVersions(),
                        same,
                        table.sameAs(),
                        table.restoredAt()));
    }

    public static void keepVersions(Transaction.Builder change, SchemaTableName name, Table table, int count) {
        store(
                change,
                name,
                new Table(
                        table.id(),
                        table.definedAt(),
                        table.changedAt(),
                        count,
                        table.current(),
                        table.sameAs(),
                        table.restoredAt()));
    }

    public static void createView(Transaction.Builder change, SchemaTableName name, View view, boolean replace) {
        requirePlace(change, name, view);
        if (Tables.relation(change.snapshot(), name)
                .filter(old -> !(replace && old instanceof View))
                .isPresent()) {
            throw exists(name);
        }
        change.requireUnchanged(Tables.key(name)).put(Tables.key(name), view);
    }

    public static void rename(Transaction.Builder change, SchemaTableName from, SchemaTableName to) {
        requirePlace(change, to, existing(change, from).as(Relation.class));
        move(change, from, to);
        if (!from.getSchemaName().equals(to.getSchemaName())) {
            Rights.noteDeparture(change, Tables.schemaKey(from.getSchemaName()));
        }
    }

    public static void dropView(Transaction.Builder change, SchemaTableName name) {
        Rights.end(change.delete(existing(change, name).key()), Tables.key(name));
    }

    public static void dropTable(Transaction.Builder change, SchemaTableName name) {
        Entry entry = existing(change, name);
        String dropped = DroppedTable.prefix(change, name.getSchemaName()) + entry.key();
        change.delete(entry.key()).put(dropped, entry.as(Relation.class), entry.roots());
        Rights.move(change, entry.key(), dropped);
    }

    /**
     * Brings a table back with its history and its grants. If its owner is gone, the given user becomes that.
     *
     * @param whole as {@link DroppedTable#whole} gives it
     */
    public static void undrop(
            Transaction.Builder change, DroppedTable dropped, Table whole, SchemaTableName name, String user) {
        requirePlace(change, name, whole);
        if (Tables.relation(change.snapshot(), name).isPresent()) {
            throw new TrinoException(
                    ALREADY_EXISTS,
                    "A table or view named '%s' already exists; give another name with AS".formatted(name));
        }
        Entry entry = change.snapshot().get(dropped.key()).orElseThrow();
        change.requireUnchanged(entry.key())
                .delete(entry.key())
                .delete(TableHistory.definitionKey(whole))
                .requireAbsent(Tables.key(name))
                .put(Tables.key(name), whole, entry.roots());
        Rights.bringBack(
                change,
                entry.key(),
                Tables.key(name),
                dropped.owner(change.snapshot()).orElse(user));
    }

    private static TableVersion dated(
            Transaction.Builder change, long number, TableOperation operation, Table created) {
        return new TableVersion(
                number,
                change.commitDate(),
                operation,
                created.current().definition(),
                created.current().roots());
    }

    private static void succeed(Transaction.Builder change, SchemaTableName name, Table old, Table next) {
        TableVersion replaced = old.current();
        boolean redefined = !replaced.definition().equals(next.current().definition());
        change.put(
                Tables.historyKey(old, replaced.number()),
                PastVersion.Stored.of(replaced, next.current().committedAt(), redefined),
                replaced.rootNames());
        store(change, name, next);
    }

    private static void store(Transaction.Builder change, SchemaTableName name, Table table) {
        change.requireUnchanged(Tables.key(name))
                .put(Tables.key(name), table, table.current().rootNames());
    }

    static void move(Transaction.Builder change, SchemaTableName from, SchemaTableName to) {
        Entry entry = existing(change, from);
        if (Tables.relation(change.snapshot(), to).isPresent()) {
            throw exists(to);
        }
        change.delete(entry.key())
                .requireAbsent(Tables.key(to))
                .put(Tables.key(to), entry.as(Relation.class), entry.roots());
        Rights.move(change, entry.key(), Tables.key(to));
    }

    private static Entry existing(Transaction.Builder change, SchemaTableName name) {
        change.requireUnchanged(Tables.key(name));
        return change.snapshot().get(Tables.key(name)).orElseThrow(() -> new TableNotFoundException(name));
    }

    private static void removeSchema(Transaction.Builder change, String schema) {
        if (schema.equals(Tables.DEFAULT_SCHEMA)) {
            throw new TrinoException(NOT_SUPPORTED, "The default schema cannot be dropped or renamed");
        }
        if (!Tables.schemaExists(change.snapshot(), schema)) {
            throw new SchemaNotFoundException(schema);
        }
        change.requireUnchanged(Tables.schemaKey(schema))
                .requireUnchangedUnder(Tables.prefix(schema))
                .delete(Tables.schemaKey(schema));
        Rights.end(change, Tables.schemaKey(schema));
    }

    private static void requirePlace(Transaction.Builder change, SchemaTableName name, Relation relation) {
        if (!Tables.schemaExists(change.snapshot(), name.getSchemaName())) {
            throw new SchemaNotFoundException(name.getSchemaName());
        }
        change.requireUnchanged(Tables.schemaKey(name.getSchemaName()));
        ListingName.objection(change, name, relation instanceof Table).ifPresent(reason -> {
            throw new TrinoException(ALREADY_EXISTS, reason);
        });
    }

    private static TrinoException exists(SchemaTableName name) {
        return new TrinoException(ALREADY_EXISTS, "A table or view named '%s' already exists".formatted(name));
    }
}
