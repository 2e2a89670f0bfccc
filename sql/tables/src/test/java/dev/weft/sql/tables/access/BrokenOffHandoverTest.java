package dev.weft.sql.tables.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema with three dropped tables of a third user's passes from ann to bob, and the catalog fails after some of its transactions. */
final class BrokenOffHandoverTest {
    private static final ConnectorSession ADMIN = Reflection.newProxy(ConnectorSession.class, (_, _, _) -> "admin");

    private final Catalog catalog = new MemoryCluster().catalog();

    BrokenOffHandoverTest() {
        for (String name : List.of("ann", "bob")) {
            apply(change -> Accounts.create(change, Account.bare(name, Account.Kind.USER)));
        }
        apply(change -> TableRules.createSchema(change, "s", "ann"));
        for (String table : List.of("a", "b", "c")) {
            var name = new SchemaTableName("s", table);
            apply(change -> Rights.begin(
                    change.put(Tables.key(name), new Relation.View("{}")),
                    Tables.key(name),
                    "admin",
                    change.snapshot()));
            apply(change -> TableRules.dropTable(change, name));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void onlyTheSchemasLastOwnerHasAClaim(int transactions) throws Exception {
        handOver(transactions);
        String owner =
                Rights.of(catalog.latest(), Tables.schemaKey("s")).owner().orElseThrow();

        assertThat(managersOnceTheSchemaIsGone()).doesNotContain(owner.equals("ann") ? "bob" : "ann");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void sendingItAgainCompletesIt(int transactions) throws Exception {
        handOver(transactions);
        handOver(Integer.MAX_VALUE);

        assertThat(managersOnceTheSchemaIsGone()).containsExactly("bob", "bob", "bob");
    }

    private void handOver(int transactions) throws Exception {
        var left = new AtomicInteger(transactions);
        Catalog failing = Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            if (method.getName().equals("update") && left.getAndDecrement() <= 0) {
                throw new CatalogUnavailable("No majority");
            }
            return method.invoke(catalog, arguments);
        });
        Snapshot seen = catalog.snapshot();
        StatementScope scope = Reflection.newProxy(StatementScope.class, (_, method, _) -> switch (method.getName()) {
            case "snapshot" -> seen;
            case "user" -> "admin";
            default -> false;
        });
        try {
            new AccessExtension(failing, new Access(failing, true))
                    .command("ALTER SCHEMA s SET AUTHORIZATION bob")
                    .orElseThrow()
                    .run(new Command.Context(ADMIN, "weft", "main", scope));
        } catch (TrinoException e) {
            assertThat(e).hasMessageContaining("No majority");
        }
    }

    private List<String> managersOnceTheSchemaIsGone() {
        apply(change -> TableRules.dropSchema(change, "s", false));
        Snapshot snapshot = catalog.snapshot();
        return DroppedTable.allIn(snapshot).stream()
                .flatMap(dropped -> dropped.managers(snapshot))
                .filter(manager -> !manager.equals("admin"))
                .toList();
    }

    private void apply(Consumer<Transaction.Builder> rule) {
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            rule.accept(change);
            return change.build();
        });
    }
}
