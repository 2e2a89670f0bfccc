package dev.weft.sql.tables.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.testkit.MemoryCatalog;
import io.trino.spi.connector.SchemaTableName;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While no password was asked, the login {@code Alice} made a table. Now there is a user of that name. */
final class EarlierLoginsTest {
    private static final Securable TABLE = new Securable.Table(new SchemaTableName("main", "t"));
    private static final Account ALICE = Account.bare("alice", Account.Kind.USER);

    private final Catalog catalog = new MemoryCatalog();
    private final Access access = new Access(catalog, true);

    @BeforeEach
    void makeTheLoginAUser() {
        commit(change -> Rights.begin(change, TABLE.key(), "Alice", change.snapshot()));
        commit(change -> Accounts.create(change, ALICE));
        commit(change -> Accounts.create(change, Account.bare("bob", Account.Kind.USER)));
    }

    @Test
    void theUserOwnsWhatTheLoginMade() {
        assertThat(access.permissions("alice").manages(TABLE)).isTrue();
        assertThat(access.permissions("bob").manages(TABLE)).isFalse();
    }

    @Test
    void theLoginsViewsAndModelsRunWithTheUsersRights() {
        assertThat(access.permissions("Alice").manages(TABLE)).isTrue();
    }

    @Test
    void aNewUserOfThatNameInheritsNothing() {
        commit(change -> Accounts.drop(change, "alice", Account.Kind.USER));

        assertThatThrownBy(() -> commit(change -> Accounts.create(change, ALICE)))
                .hasMessageContaining("still owns something");
    }

    private void commit(Consumer<Transaction.Builder> edit) {
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            edit.accept(change);
            return change.build();
        });
    }
}
