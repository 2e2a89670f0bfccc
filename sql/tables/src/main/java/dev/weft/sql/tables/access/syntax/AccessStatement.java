package dev.weft.sql.tables.access.syntax;

import com.google.common.base.Joiner;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.PasswordHash;
import dev.weft.sql.tables.accounts.Privilege;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A statement about users, roles or grants. Names are in lower case. */
public sealed interface AccessStatement {
    default Optional<Password> newPassword() {
        return switch (this) {
            case CreateUser create -> Optional.of(create.password());
            case AlterUser alter -> Optional.of(alter.password());
            default -> Optional.empty();
        };
    }

    /** The text from which this statement was parsed, without the password or the hash that it sets. */
    default String withoutPassword(String sql) {
        return newPassword()
                .map(password -> sql.substring(0, password.start()).stripTrailing() + " [left out]"
                        + sql.substring(password.end()))
                .orElse(sql);
    }

    /** The changes that this statement makes, as a short statement each, and without any password. */
    default List<String> changes() {
        return switch (this) {
            case CreateUser create ->
                List.of("CREATE USER %s%s PASSWORD [left out]"
                        .formatted(create.ifNotExists() ? "IF NOT EXISTS " : "", create.name()));
            case AlterUser alter -> List.of("ALTER USER %s PASSWORD [left out]".formatted(alter.name()));
            case CreateRole create ->
                List.of("CREATE ROLE " + (create.ifNotExists() ? "IF NOT EXISTS " : "") + create.name());
            case Drop drop ->
                List.of("DROP " + drop.kind() + (drop.ifExists() ? " IF EXISTS " : " ") + drop.name()
                        + drop.heir().map(" REASSIGN OWNED TO "::concat).orElse(""));
            case SetOwner set -> List.of("ALTER %s SET AUTHORIZATION %s".formatted(set.object(), set.owner()));
            case ChangeRoles(boolean grant, Set<String> roles, Set<String> members) ->
                roles.stream().flatMap(role -> toEach(members, grant, role)).toList();
            case ChangePrivileges(boolean grant, Set<Privilege> privileges, Securable object, Set<String> grantees) ->
                toEach(grantees, grant, Joiner.on(", ").join(new TreeSet<>(privileges)) + " ON " + object)
                        .toList();
            case ShowAccounts _, ShowGrants _ -> List.of();
        };
    }

    private static Stream<String> toEach(Set<String> grantees, boolean grant, String what) {
        return grantees.stream().map(name -> (grant ? "GRANT %s TO %s" : "REVOKE %s FROM %s").formatted(what, name));
    }

    record CreateUser(String name, boolean ifNotExists, Password password) implements AccessStatement {}

    record AlterUser(String name, Password password) implements AccessStatement {}

    record CreateRole(String name, boolean ifNotExists) implements AccessStatement {}

    /** @param heir gets all that the account owns */
    record Drop(Account.Kind kind, String name, boolean ifExists, Optional<String> heir) implements AccessStatement {}

    record SetOwner(Securable object, String owner) implements AccessStatement {}

    /** @param grant true to grant, and false to revoke */
    record ChangeRoles(boolean grant, Set<String> roles, Set<String> members) implements AccessStatement {}

    /** @param grant true to grant, and false to revoke */
    record ChangePrivileges(boolean grant, Set<Privilege> privileges, Securable object, Set<String> grantees)
            implements AccessStatement {}

    record ShowAccounts(Account.Kind kind) implements AccessStatement {}

    record ShowGrants(Optional<Securable> object) implements AccessStatement {}

    /** @param start where in the statement it is written, up to {@code end} */
    record Password(String text, boolean hashed, int start, int end) {
        public PasswordHash hash() {
            return hashed ? new PasswordHash(text) : PasswordHash.of(text);
        }

        @Override
        public String toString() {
            return "***";
        }
    }
}
