package dev.weft.sql.tables.access.syntax;

import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.PasswordHash;
import dev.weft.sql.tables.accounts.Privilege;
import java.util.Optional;
import java.util.Set;

/** A statement about users, roles or grants. Names are in lower case. */
public sealed interface AccessStatement {
    /** The text from which this statement was parsed, without the password or the hash that it sets. */
    default String withoutPassword(String sql) {
        Password password = switch (this) {
            case CreateUser create -> create.password();
            case AlterUser alter -> alter.password();
            default -> null;
        };
        return password == null
                ? sql
                : sql.substring(0, password.start()).stripTrailing() + " [left out]" + sql.substring(password.end());
    }

    record CreateUser(String name, boolean ifNotExists, Password password) implements AccessStatement {}

    record AlterUser(String name, Password password) implements AccessStatement {}

    record CreateRole(String name, boolean ifNotExists) implements AccessStatement {}

    record Drop(Account.Kind kind, String name, boolean ifExists) implements AccessStatement {}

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
