package dev.weft.sql.tables.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.testkit.MemoryCatalog;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SchemaRepairTest {
    private final Catalog catalog = new MemoryCatalog();

    /** Writes what an earlier release wrote for {@code ALTER SCHEMA staging RENAME TO Payroll}. */
    @BeforeEach
    void split() {
        change(change -> {
            Rights.begin(change.put("schema/Payroll", Map.of("format", 1)), "schema/Payroll", "ann", change.snapshot());
            createView(change, "pay", "ann");
        });
        change(change -> Rights.regrant(change, "schema/Payroll", List.of("carl"), held -> held.add(Privilege.SELECT)));
    }

    @Test
    void theSchemaJoinsItsTables() {
        new Migration(List.of(SchemaRepair::mendNext)).bringUpToDate(catalog);
        assertThat(Tables.schemas(catalog.snapshot())).containsExactly("main", "payroll");
        assertIsAnns("payroll");
    }

    @Test
    void whoeverTookTheNameKeepsItButNotTheTables() {
        change(change -> TableRules.createSchema(change, "payroll", "eve"));
        change(change -> createView(change, "own", "eve"));
        new Migration(List.of(SchemaRepair::mendNext)).bringUpToDate(catalog);

        assertThat(Tables.schemas(catalog.snapshot())).containsExactly("main", "payroll", "payroll_2");
        assertThat(Tables.relations(catalog.snapshot(), "payroll"))
                .containsOnlyKeys(new SchemaTableName("payroll", "own"));
        assertIsAnns("payroll_2");
    }

    private void assertIsAnns(String schema) {
        Snapshot snapshot = catalog.snapshot();
        Rights rights = Rights.of(snapshot, Tables.schemaKey(schema));
        assertThat(rights.owner()).hasValue("ann");
        assertThat(rights.grantedTo("carl")).containsExactly(Privilege.SELECT);
        assertThat(Tables.relations(snapshot, schema)).containsOnlyKeys(new SchemaTableName(schema, "pay"));
        assertThat(snapshot.scan("")).noneMatch(entry -> entry.key().contains("Payroll"));
    }

    private static void createView(Transaction.Builder change, String name, String owner) {
        String key = Tables.key(new SchemaTableName("payroll", name));
        Rights.begin(change.put(key, new Relation.View("{}")), key, owner, change.snapshot());
    }

    private void change(Consumer<Transaction.Builder> rule) {
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            rule.accept(change);
            return change.build();
        });
    }
}
