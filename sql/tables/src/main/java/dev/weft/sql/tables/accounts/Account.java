package dev.weft.sql.tables.accounts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;
import java.util.Set;

/**
 * A user or a role. They share one set of names.
 *
 * @param password empty for all but users, and for {@link Accounts#ADMIN} until it is first changed
 * @param roles those granted directly
 * @param since the revision of the catalog at which the name passed from a dropped user to this account, or 0
 */
public record Account(
        int format,
        String name,
        Kind kind,
        Optional<PasswordHash> password,
        Set<String> roles,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long since) {
    private static final int FORMAT = 1;

    public enum Kind {
        USER,
        ROLE,
        /**
         * Reserves the name of a dropped user for as long as they own something, so that a new user of that name cannot
         * inherit it.
         */
        FORMER_USER
    }

    public Account {
        roles = Set.copyOf(roles);
    }

    public static Account user(String name, PasswordHash password) {
        return bare(name, Kind.USER).withPassword(password);
    }

    public static Account bare(String name, Kind kind) {
        return new Account(FORMAT, name, kind, Optional.empty(), Set.of(), 0);
    }

    Account withPassword(PasswordHash hash) {
        return new Account(FORMAT, name, kind, Optional.of(hash), roles, since);
    }

    Account withRoles(Set<String> others) {
        return new Account(FORMAT, name, kind, password, others, since);
    }

    Account withSince(long revision) {
        return new Account(FORMAT, name, kind, password, roles, revision);
    }
}
