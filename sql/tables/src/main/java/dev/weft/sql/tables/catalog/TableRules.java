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
import java.time.Instant;
import java.util.Collection;
import java.util.List;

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
        contents.forEach(relation -> dropHistory(change, relation));
        Rights.endUnder(change.deleteUnder(Tables.prefix(schema)), Tables.prefix(schema));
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
        requireSchema(change, name);
        change.requireUnchanged(Tables.key(name));
        switch (Tables.relation(change.snapshot(), name).orElse(null)) {
            case null -> change.put(Tables.key(name), created, created.current().rootNames());
            case Table old
            when replace -> {
                TableVersion first = created.current();
                long number = old.current().number() + 1;
                TableVersion next = new TableVersion(
                        number, first.committedAt(), TableOperation.REPLACE, first.definition(), first.roots());
                succeed(change, name, old, new Table(old.id(), number, 0, created.keepVersions(), next));
            }
            default -> throw exists(name);
        }
    }

    /** The table as it is now, provided that it is still the one that a statement saw when it began. */
    public static Table stillThere(Snapshot snapshot, SchemaTableName name, Table seen) {
        return Tables.table(snapshot, name)
                .filter(now -> now.id().equals(seen.id()) && now.definedAt() == seen.definedAt())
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
            Instant now,
            TableDefinition definition,
            List<Subtree> roots) {
        TableVersion next = new TableVersion(table.current().number() + 1, now, operation, definition, roots);
        long changedAt = operation.changesRows() ? next.number() : table.changedAt();
        succeed(change, name, table, new Table(table.id(), table.definedAt(), changedAt, table.keepVersions(), next));
    }

    public static void keepVersions(Transaction.Builder change, SchemaTableName name, Table table, int count) {
        store(change, name, new Table(table.id(), table.definedAt(), table.changedAt(), count, table.current()));
    }

    public static void createView(Transaction.Builder change, SchemaTableName name, View view, boolean replace) {
        requireSchema(change, name);
        if (Tables.relation(change.snapshot(), name)
                .filter(old -> !(replace && old instanceof View))
                .isPresent()) {
            throw exists(name);
        }
        change.requireUnchanged(Tables.key(name)).put(Tables.key(name), view);
    }

    public static void rename(Transaction.Builder change, SchemaTableName from, SchemaTableName to) {
        requireSchema(change, to);
        move(change, from, to);
    }

    public static void drop(Transaction.Builder change, SchemaTableName name) {
        dropHistory(change, existing(change, name).as(Relation.class));
        change.delete(Tables.key(name));
        Rights.end(change, Tables.key(name));
    }

    private static void dropHistory(Transaction.Builder change, Relation relation) {
        if (relation instanceof Table table
                && change.snapshot().last(Tables.historyPrefix(table)).isPresent()) {
            change.deleteUnder(Tables.historyPrefix(table));
        }
    }

    private static void succeed(Transaction.Builder change, SchemaTableName name, Table old, Table next) {
        if (next.keepVersions() > 1) {
            change.put(
                    Tables.historyKey(old, old.current().number()),
                    old.current(),
                    old.current().rootNames());
        }
        store(change, name, next);
    }

    /**
     * Writes a table's record, and drops the versions that it no longer keeps. A table's history changes only together
     * with its own record, so one condition covers both.
     */
    private static void store(Transaction.Builder change, SchemaTableName name, Table table) {
        change.requireUnchanged(Tables.key(name))
                .put(Tables.key(name), table, table.current().rootNames());
        for (Entry old : change.snapshot().scan(Tables.historyPrefix(table))) {
            if (old.as(TableVersion.class).number() <= table.current().number() - table.keepVersions()) {
                change.delete(old.key());
            }
        }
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

    private static void requireSchema(Transaction.Builder change, SchemaTableName name) {
        if (!Tables.schemaExists(change.snapshot(), name.getSchemaName())) {
            throw new SchemaNotFoundException(name.getSchemaName());
        }
        change.requireUnchanged(Tables.schemaKey(name.getSchemaName()));
    }

    private static TrinoException exists(SchemaTableName name) {
        return new TrinoException(ALREADY_EXISTS, "A table or view named '%s' already exists".formatted(name));
    }
}
