package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.model.Models;
import io.airlift.log.Logger;
import io.trino.spi.connector.SchemaTableName;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A step of the migration. Format 1 can hold a schema that was renamed to a name with a capital: its record and rights lie
 * under the name as it was typed, and its tables under the name in lower case.
 */
public final class SchemaRepair {
    private static final Logger LOG = Logger.get(SchemaRepair.class);

    private SchemaRepair() {}

    public static void mendNext(Transaction.Builder change) {
        firstSplit(change.snapshot()).ifPresent(split -> repair(change, split));
    }

    private static Optional<Entry> firstSplit(Snapshot snapshot) {
        return snapshot.scan(Tables.SCHEMAS).stream()
                .filter(schema -> !schema.key().equals(Tables.schemaKey(Tables.lastName(schema))))
                .findFirst();
    }

    /**
     * If a model or another schema has taken the name since, the schema gets a number, and takes with it the tables that
     * were renamed with it.
     */
    private static void repair(Transaction.Builder change, Entry split) {
        Snapshot snapshot = change.snapshot();
        String typed = Tables.lastName(split);
        String name = freeName(snapshot, split);
        LOG.warn("The schema that was renamed to '%s' becomes whole again, as '%s'", typed, name);
        Rights rights = Rights.of(snapshot, split.key());
        TableRules.createSchema(change, name, rights.owner().orElse(""));
        Rights.move(change, split.key(), Tables.schemaKey(name));
        change.requireUnchanged(split.key()).delete(split.key());
        if (!name.equals(Tables.canonical(typed))) {
            Tables.relations(snapshot, typed).keySet().stream()
                    .filter(table -> Rights.of(snapshot, Tables.key(table)).since() == rights.since())
                    .forEach(table -> TableRules.move(change, table, new SchemaTableName(name, table.getTableName())));
        }
    }

    private static String freeName(Snapshot snapshot, Entry split) {
        String name = Tables.canonical(Tables.lastName(split));
        return Stream.concat(
                        Stream.of(name),
                        IntStream.iterate(2, number -> number + 1).mapToObj(number -> name + "_" + number))
                .filter(free -> !Tables.schemaExists(snapshot, free)
                        && !Tables.BUILT_IN_SCHEMAS.contains(free)
                        && Models.find(snapshot, free).isEmpty())
                .findFirst()
                .orElseThrow();
    }
}
