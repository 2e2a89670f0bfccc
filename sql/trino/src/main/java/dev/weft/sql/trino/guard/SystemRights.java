package dev.weft.sql.trino.guard;

import com.google.inject.Provider;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.SignIn;
import dev.weft.sql.tables.access.StandardListings;
import dev.weft.sql.tables.connector.WeftConnector;
import io.trino.Session;
import io.trino.metadata.DisabledSystemSecurityMetadata;
import io.trino.metadata.Metadata;
import io.trino.metadata.QualifiedObjectName;
import io.trino.metadata.QualifiedTablePrefix;
import io.trino.spi.security.GrantInfo;
import io.trino.spi.security.Identity;
import io.trino.spi.security.RoleGrant;
import io.trino.spi.security.TrinoPrincipal;
import java.util.Set;

/** Gives Trino the {@link StandardListings} where it asks no connector: outside any catalog, and for those that have no rules. */
public final class SystemRights extends DisabledSystemSecurityMetadata {
    private final Access access;
    private final Provider<Metadata> metadata;

    public SystemRights(Access access, Provider<Metadata> metadata) {
        this.access = access;
        this.metadata = metadata;
    }

    @Override
    public Set<String> listRoles(Session session) {
        return listings(session).roles();
    }

    /** A session has its user's roles as its groups. */
    @Override
    public Set<String> listEnabledRoles(Identity identity) {
        return identity.getGroups();
    }

    @Override
    public Set<RoleGrant> listRoleGrants(Session session, TrinoPrincipal principal) {
        return listings(session).ownRoleGrants();
    }

    @Override
    public Set<RoleGrant> listApplicableRoles(Session session, TrinoPrincipal principal) {
        return listings(session).applicableRoleGrants();
    }

    @Override
    public Set<GrantInfo> listTablePrivileges(Session session, QualifiedTablePrefix prefix) {
        if (!prefix.getCatalogName().equals(WeftConnector.NAME)) {
            return Set.of();
        }
        return Set.copyOf(listings(session)
                .tablePrivileges(
                        WeftConnector.NAME,
                        metadata.get().listTables(session, prefix).stream()
                                .map(QualifiedObjectName::asSchemaTableName)
                                .toList()));
    }

    private StandardListings listings(Session session) {
        SignIn.requireConfirmed(session.getIdentity().getExtraCredentials());
        return new StandardListings(
                access.permissions(session.getUser()), session.getIdentity().getGroups());
    }
}
