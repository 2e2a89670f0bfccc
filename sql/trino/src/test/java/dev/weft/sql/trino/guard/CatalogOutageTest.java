package dev.weft.sql.trino.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.rpc.Secret;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.AccessExtension;
import dev.weft.sql.tables.access.Logins;
import dev.weft.sql.tables.access.SignIn;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.CatalogSchemaRoutineName;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorSecurityContext;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.security.ConnectorIdentity;
import io.trino.spi.security.Identity;
import io.trino.spi.security.SystemSecurityContext;
import java.lang.reflect.InvocationHandler;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CatalogOutageTest {
    @ParameterizedTest
    @CsvSource({"snapshot, CATALOG_UNAVAILABLE, can be retried", "commit, OUTCOME_UNKNOWN, may or may not"})
    void aStatementSaysWhetherItCanBeSentAgain(String failingCall, String code, String advice) {
        Catalog failing = failingAt(failingCall);
        Command command = new AccessExtension(failing, new Access(failing, false))
                .command("CREATE ROLE analysts")
                .orElseThrow();
        StatementScope ann = Reflection.newProxy(StatementScope.class, (_, _, _) -> "ann");
        ConnectorSession session = Reflection.newProxy(ConnectorSession.class, (_, _, _) -> "query");

        assertThatThrownBy(() -> command.run(new Command.Context(session, "weft", "main", ann)))
                .hasMessageContaining(advice)
                .isInstanceOfSatisfying(
                        TrinoException.class,
                        e -> assertThat(e.getErrorCode().getName()).isEqualTo(code));
    }

    @ParameterizedTest
    @CsvSource({"admin", "newcomer"})
    void aPasswordThatMayBeNewIsNotCalledWrong(String user) {
        var logins = new Logins(failingAt("snapshot"), Secret.of("a secret that is the same in every run"), 1);

        assertThatThrownBy(() -> logins.verify(user, "set during the outage", new Logins.Client("here", "1")))
                .hasMessageContaining("can be retried");
    }

    @Test
    void aPasswordThatMayHaveBeenChangedGivesNoRights() {
        Secret secret = Secret.of("a secret that is the same in every run");
        Catalog cutOff = failingAt("snapshot");
        var here = new Logins.Client("here", "1");
        Logins logins = new Logins(cutOff, secret, 1);
        assertThatThrownBy(() -> logins.verify("admin", "a guess", here)).isInstanceOf(Logins.Unknown.class);

        Logins.Verdict signIn = logins.verify("admin", Logins.firstPassword(secret), here);
        var context = new ConnectorSecurityContext(
                new ConnectorScope("id"),
                ConnectorIdentity.forUser("admin")
                        .withExtraCredentials(signIn.credentials())
                        .build(),
                new QueryId("query"));
        var guard = new TableGuard(new Access(cutOff, true));

        for (String forStatus : Set.of("jobs", "nodes", "copy_groups")) {
            guard.checkCanSelectFromColumns(
                    context, new SchemaTableName("system", forStatus), Optional.empty(), Set.of());
        }
        assertThatThrownBy(() ->
                        guard.checkCanInsertIntoTable(context, new SchemaTableName("main", "t"), Optional.empty()))
                .hasMessageContainingAll("The password cannot be checked", "can be retried");

        var others = new SystemGuard(new Access(cutOff, true), new OpenScopes(null, null));
        Identity.Builder admin = Identity.forUser("admin");
        others.checkCanKillQueryOwnedBy(admin.build(), Identity.ofUser("ann"));
        assertThatThrownBy(() -> others.checkCanKillQueryOwnedBy(
                        admin.withExtraCredentials(signIn.credentials()).build(), Identity.ofUser("ann")))
                .hasMessageContaining("Access Denied");

        // Trino asks nothing about a user's own queries.
        var system = new SystemSecurityContext(admin.build(), new QueryId("query"), Instant.EPOCH);
        assertThatThrownBy(() -> others.checkCanExecuteProcedure(
                        system, new CatalogSchemaRoutineName("system", "runtime", "kill_query")))
                .hasMessageContaining("The password cannot be checked");
        assertThatThrownBy(() -> others.checkCanSelectFromColumns(
                        system, new CatalogSchemaTableName("system", "runtime", "queries"), Optional.empty(), Set.of()))
                .hasMessageContaining("The password cannot be checked");
        assertThatThrownBy(() -> guard.checkCanSelectFromColumns(
                        context, new SchemaTableName("system", "models"), Optional.empty(), Set.of()))
                .hasMessageContaining("The password cannot be checked");
    }

    @Test
    void anUncheckedPasswordIsToldToRetryRatherThanShownFewerCatalogs() {
        var guard = new SystemGuard(new Access(failingAt("snapshot"), true), new OpenScopes(null, null));
        Identity admin = Identity.forUser("admin")
                .withExtraCredentials(SignIn.PROVISIONAL.credentials())
                .build();
        var context = new SystemSecurityContext(admin, new QueryId("query"), Instant.EPOCH);

        assertThat(guard.filterCatalogs(context, Set.of("weft"))).containsExactly("weft");
        assertThatThrownBy(() -> guard.filterCatalogs(context, Set.of("weft", "lake")))
                .hasMessageContaining("can be retried");
        assertThatThrownBy(() -> guard.canAccessCatalog(context, "lake")).hasMessageContaining("can be retried");
    }

    private static Catalog failingAt(String failingCall) {
        Catalog real = new MemoryCluster().catalog();
        return Reflection.newProxy(Catalog.class, (proxy, method, arguments) -> {
            if (method.getName().equals(failingCall)) {
                throw new CatalogUnavailable("No majority");
            }
            return method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : method.invoke(real, arguments);
        });
    }
}
