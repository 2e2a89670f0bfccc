package dev.weft.sql.trino.guard;

import com.google.common.collect.Sets;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.SignIn;
import dev.weft.sql.tables.accounts.SenderMark;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.trino.attach.AttachedDoor;
import io.trino.plugin.base.security.DefaultSystemAccessControl;
import io.trino.spi.QueryId;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.CatalogSchemaRoutineName;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.security.AccessDeniedException;
import io.trino.spi.security.Identity;
import io.trino.spi.security.SystemSecurityContext;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;

/**
 * The rules for what lies outside the catalog {@code weft}: other users' queries, and Trino's own catalogs. Trino applies
 * them besides those of {@link dev.weft.sql.tables.access.TableGuard}. Nobody may act as another user.
 */
public final class SystemGuard extends DefaultSystemAccessControl {
    /** The catalogs that everyone may use. They do not include {@code memory}, whose tables have no owners. */
    private static final Set<String> OPEN_CATALOGS = Set.of("weft", "system", "tpch", "tpcds");

    /** The tables of {@code system.runtime} that everyone may read. The others count the rows of everyone's queries. */
    private static final Set<String> OPEN_RUNTIME_TABLES = Set.of("nodes", "queries");

    private final Access access;
    private final OpenScopes scopes;

    public SystemGuard(Access access, OpenScopes scopes) {
        this.scopes = scopes;
        this.access = access;
    }

    /** Trino asks this when a statement leaves its first queue. One that reads the catalog is checked at its snapshot too. */
    @Override
    public void checkCanExecuteQuery(Identity identity, QueryId query) {
        SenderMark.requireNoNamesake(
                access.permissions(identity.getUser()).snapshot(), identity.getUser(), identity.getExtraCredentials());
    }

    /** Weft takes these two statements before Trino sees them. Trino's own would change one gateway alone. */
    @Override
    public void checkCanCreateCatalog(SystemSecurityContext context, String catalog) {
        AccessDeniedException.denyCreateCatalog(catalog);
    }

    @Override
    public void checkCanDropCatalog(SystemSecurityContext context, String catalog) {
        AccessDeniedException.denyDropCatalog(catalog);
    }

    /**
     * Nobody may set a catalog's session properties. They set how many splits a scan has, how large
     * its buffers are, and the like.
     */
    @Override
    public void checkCanSetCatalogSessionProperty(SystemSecurityContext context, String catalog, String property) {
        AccessDeniedException.denySetCatalogSessionProperty(catalog, property);
    }

    @Override
    public boolean canAccessCatalog(SystemSecurityContext context, String catalog) {
        Identity user = context.getIdentity();
        return OPEN_CATALOGS.contains(catalog)
                || new AttachedDoor(catalog, access, scopes)
                        .admits(user.getUser(), context.getQueryId().id(), user.getExtraCredentials());
    }

    @Override
    public Set<String> filterCatalogs(SystemSecurityContext context, Set<String> catalogs) {
        return Set.copyOf(Sets.filter(catalogs, catalog -> canAccessCatalog(context, catalog)));
    }

    @Override
    public void checkCanSelectFromColumns(
            SystemSecurityContext context, CatalogSchemaTableName table, Optional<String> branch, Set<String> columns) {
        SchemaTableName name = table.getSchemaTableName();
        if (table.getCatalogName().equals("system") && name.getTableName().endsWith("_authorization")) {
            // Trino asks no connector for their rows, so they would be empty.
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED, "%s is not kept; SHOW GRANTS lists the owners".formatted(table));
        }
        if (!table.getCatalogName().equals("system") || !name.getSchemaName().equals("runtime")) {
            return;
        }
        if (!name.getTableName().equals("nodes")) {
            SignIn.requireConfirmed(context.getIdentity().getExtraCredentials());
        }
        if (!OPEN_RUNTIME_TABLES.contains(name.getTableName())) {
            Permissions.require(isAdministrator(context.getIdentity()), "select from table " + table);
        }
    }

    /**
     * A password that could not be checked may call no procedure. That is what keeps it from killing its own user's
     * queries, about which Trino does not ask.
     */
    @Override
    public void checkCanExecuteProcedure(SystemSecurityContext context, CatalogSchemaRoutineName procedure) {
        SignIn.requireConfirmed(context.getIdentity().getExtraCredentials());
    }

    @Override
    public void checkCanCreateViewWithSelectFromColumns(
            SystemSecurityContext context, CatalogSchemaTableName table, Optional<String> branch, Set<String> columns) {
        checkCanSelectFromColumns(context, table, branch, columns);
    }

    @Override
    public void checkCanViewQueryOwnedBy(Identity identity, Identity owner) {
        Permissions.require(isSelfOrAdministrator(identity, owner), "view another user's query");
    }

    @Override
    public Collection<Identity> filterViewQueryOwnedBy(Identity identity, Collection<Identity> owners) {
        return owners.stream()
                .filter(owner -> isSelfOrAdministrator(identity, owner))
                .toList();
    }

    @Override
    public void checkCanKillQueryOwnedBy(Identity identity, Identity owner) {
        Permissions.require(isSelfOrAdministrator(identity, owner), "kill another user's query");
    }

    private boolean isSelfOrAdministrator(Identity identity, Identity owner) {
        return identity.getUser().equals(owner.getUser()) || isAdministrator(identity);
    }

    private boolean isAdministrator(Identity identity) {
        return !access.enforced()
                || (SignIn.isConfirmed(identity.getExtraCredentials())
                        && access.permissions(identity.getUser()).isAdministrator());
    }
}
