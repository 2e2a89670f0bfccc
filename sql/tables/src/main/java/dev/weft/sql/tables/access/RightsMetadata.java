package dev.weft.sql.tables.access;

import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTablePrefix;
import io.trino.spi.security.GrantInfo;
import io.trino.spi.security.RoleGrant;
import io.trino.spi.security.TrinoPrincipal;
import java.util.List;
import java.util.Set;

/** Gives Trino the {@link StandardListings} for a catalog that has rules of its own. It asks about no principal but the session's user. */
public interface RightsMetadata extends ConnectorMetadata {
    Permissions permissions(ConnectorSession session);

    default String catalogName() {
        return Readings.OWN_CATALOG;
    }

    @Override
    default boolean roleExists(ConnectorSession session, String role) {
        return Accounts.find(permissions(session).snapshot(), role, Account.Kind.ROLE)
                .isPresent();
    }

    @Override
    default Set<String> listRoles(ConnectorSession session) {
        return listings(session).roles();
    }

    @Override
    default Set<String> listEnabledRoles(ConnectorSession session) {
        return session.getIdentity().getGroups();
    }

    @Override
    default Set<RoleGrant> listRoleGrants(ConnectorSession session, TrinoPrincipal principal) {
        return listings(session).ownRoleGrants();
    }

    @Override
    default Set<RoleGrant> listApplicableRoles(ConnectorSession session, TrinoPrincipal principal) {
        return listings(session).applicableRoleGrants();
    }

    @Override
    default List<GrantInfo> listTablePrivileges(ConnectorSession session, SchemaTablePrefix prefix) {
        return listings(session)
                .tablePrivileges(
                        catalogName(),
                        listTables(session, prefix.getSchema()).stream()
                                .filter(prefix::matches)
                                .toList());
    }

    private StandardListings listings(ConnectorSession session) {
        return new StandardListings(permissions(session), session.getIdentity().getGroups());
    }
}
