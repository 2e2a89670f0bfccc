package dev.weft.sql.tables.access;

import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.security.GrantInfo;
import io.trino.spi.security.PrincipalType;
import io.trino.spi.security.PrivilegeInfo;
import io.trino.spi.security.RoleGrant;
import io.trino.spi.security.TrinoPrincipal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What {@code information_schema} and Trino's own {@code SHOW} statements say of rights. They show a user what {@link AccessListings} does.
 *
 * @param inForce the roles of the statement's session
 */
public record StandardListings(Permissions user, Set<String> inForce) {
    private static final List<Privilege> ON_TABLES =
            List.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);

    private record Held(String holder, Privilege privilege) {}

    public Set<String> roles() {
        return Accounts.all(user.snapshot(), Account.Kind.ROLE).stream()
                .map(Account::name)
                .filter(role -> user.isAdministrator() || inForce.contains(role))
                .collect(Collectors.toSet());
    }

    /** The roles that the user was granted directly. */
    public Set<RoleGrant> ownRoleGrants() {
        return Stream.concat(roleGrantsOf(user.user()), Stream.of(roleGrant(user.user(), Accounts.PUBLIC)))
                .collect(Collectors.toSet());
    }

    /** Those, and the roles that each of the user's roles was granted. */
    public Set<RoleGrant> applicableRoleGrants() {
        return Stream.concat(ownRoleGrants().stream(), inForce.stream().flatMap(this::roleGrantsOf))
                .collect(Collectors.toSet());
    }

    /** Who may do what with each of some tables, by owning it or by a grant on it or on its schema, model or catalog. */
    public List<GrantInfo> tablePrivileges(String catalog, Collection<SchemaTableName> tables) {
        return tables.stream()
                .flatMap(table -> privilegesOn(
                        table,
                        catalog.equals(Readings.OWN_CATALOG)
                                ? TableGuard.objectOf(user, table)
                                : new Securable.Attached(catalog)))
                .toList();
    }

    private Stream<GrantInfo> privilegesOn(SchemaTableName table, Securable object) {
        // No grant on a model is enough for these.
        if (object instanceof Securable.Model && TableGuard.ABOUT_THE_INPUTS.contains(table.getTableName())) {
            return Stream.empty();
        }
        Map<Held, Boolean> grantable = Stream.concat(
                        Stream.of(object), object.container().filter(_ -> !user.awaitsItsOwnersWord(object)).stream())
                .flatMap(each -> AccessListings.holdings(user, each).stream())
                .filter(holding -> !Accounts.isFormerUser(user.snapshot(), Accounts.userOf(holding.holder())))
                .flatMap(holding -> ON_TABLES.stream()
                        .filter(object.privileges()::contains)
                        .filter(privilege -> holding.privilege().orElse(privilege) == privilege)
                        .map(privilege -> Map.entry(
                                new Held(Accounts.userOf(holding.holder()), privilege),
                                holding.privilege().isEmpty())))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Boolean::logicalOr));
        return grantable.entrySet().stream()
                .map(held -> new GrantInfo(
                        new PrivilegeInfo(
                                io.trino.spi.security.Privilege.valueOf(
                                        held.getKey().privilege.name()),
                                held.getValue()),
                        principal(held.getKey().holder),
                        table,
                        Optional.empty(),
                        Optional.empty()));
    }

    private Stream<RoleGrant> roleGrantsOf(String member) {
        return user.rolesGrantedTo(member).stream().filter(inForce::contains).map(role -> roleGrant(member, role));
    }

    private RoleGrant roleGrant(String member, String role) {
        return new RoleGrant(principal(member), role, user.isAdministrator());
    }

    private TrinoPrincipal principal(String name) {
        return new TrinoPrincipal(
                Accounts.find(user.snapshot(), name, Account.Kind.ROLE).isPresent()
                        ? PrincipalType.ROLE
                        : PrincipalType.USER,
                name);
    }
}
