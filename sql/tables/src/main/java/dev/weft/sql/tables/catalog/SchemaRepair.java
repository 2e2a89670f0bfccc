package dev.weft.sql.tables.catalog;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.model.Models;
import io.airlift.log.Logger;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Mends the schemas that earlier releases renamed to a name with a capital. Such a schema's record and rights lie under the
 * name as it was typed, and its tables under the name in lower case. It keeps watching, since a restore can bring more.
 */
public final class SchemaRepair implements AutoCloseable {
    private static final Logger LOG = Logger.get(SchemaRepair.class);

    private final BackgroundLoop loop;

    public SchemaRepair(Catalog catalog) {
        loop = BackgroundLoop.start("schema-repair", () -> Duration.ofSeconds(1), () -> {
            try {
                if (catalog.isLeader()) {
                    repairAll(catalog);
                }
            } catch (CatalogUnavailable _) {
                // The next round, or the next leader, tries again.
            }
        });
    }

    static void repairAll(Catalog catalog) {
        while (firstSplit(catalog.latest()).isPresent()) {
            Snapshot before = catalog.update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot);
                firstSplit(snapshot).ifPresent(split -> repair(change, split));
                return change.build();
            });
            firstSplit(before)
                    .ifPresent(split -> LOG.warn(
                            "The schema that was renamed to '%s' is whole again, as '%s'",
                            Tables.lastName(split), freeName(before, split)));
        }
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

    @Override
    public void close() {
        loop.close();
    }
}
