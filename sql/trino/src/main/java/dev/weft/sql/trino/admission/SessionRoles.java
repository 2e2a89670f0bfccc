package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.Session;
import io.trino.connector.CatalogHandle;
import io.trino.metadata.Metadata;
import io.trino.spi.security.Identity;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.ShowRoleGrants;
import io.trino.sql.tree.Statement;
import io.trino.sql.util.AstUtils;
import io.trino.transaction.TransactionManager;
import java.util.HashSet;
import java.util.Set;

/**
 * Gives a client's statement that asks for its roles those of its own snapshot. Its session is made before that snapshot is taken, and from what
 * the gateway then knows. Other statements are left alone, so that they need no snapshot for this.
 */
public final class SessionRoles {
    /** A statement's session is handed on before it is analysed, and cannot be exchanged. */
    private static final PrivateField<Identity> IDENTITY = PrivateField.of(Session.class, "identity");

    private static final Set<String> LISTS = Set.of("roles", "applicable_roles", "enabled_roles");

    private final ClusterNode node;
    private final Metadata metadata;
    private final TransactionManager transactions;

    @Inject
    SessionRoles(ClusterNode node, Metadata metadata, TransactionManager transactions) {
        this.node = node;
        this.metadata = metadata;
        this.transactions = transactions;
    }

    public static Identity with(Identity identity, Set<String> roles) {
        return Identity.from(identity).withGroups(roles).withEnabledRoles(roles).build();
    }

    /** Returns whether the roles were others, so that the statement must be analysed again. */
    public boolean correct(Session session, Statement statement, Analysis analysis) {
        if (QueryOrigin.isSystem(session) || !asksForRoles(statement, analysis)) {
            return false;
        }
        CatalogHandle catalog =
                metadata.getCatalogHandle(session, WeftConnector.NAME).orElseThrow();
        var scope = (ConnectorScope) transactions.getConnectorTransaction(session.getRequiredTransactionId(), catalog);
        Set<String> roles = new HashSet<>(Accounts.rolesOf(scope.snapshot(), session.getUser()));
        if (scope.spansStatements()) {
            roles.retainAll(Accounts.rolesOf(scope.reachingCatalog(node.catalog()::snapshot), session.getUser()));
        }
        if (roles.equals(session.getIdentity().getGroups())) {
            return false;
        }
        IDENTITY.set(session, with(session.getIdentity(), roles));
        return true;
    }

    /** A constant, such as a table function's argument, is computed apart, and so only the statement's text shows it. */
    private static boolean asksForRoles(Statement statement, Analysis analysis) {
        return analysis.getRoutines().stream()
                        .anyMatch(routine -> routine.getRoutine().equals(FrozenTables.ROLES_FUNCTION))
                || analysis.getReferencedTables().stream()
                        .anyMatch(table ->
                                table.getSchema().equals("information_schema") && LISTS.contains(table.getTable()))
                || AstUtils.preOrder(statement).anyMatch(part -> part instanceof ShowRoleGrants || callsForRoles(part));
    }

    public static boolean callsForRoles(Node part) {
        return part instanceof FunctionCall call && call.getName().getSuffix().equals(FrozenTables.ROLES_FUNCTION);
    }
}
