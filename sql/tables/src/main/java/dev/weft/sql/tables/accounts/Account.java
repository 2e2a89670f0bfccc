package dev.weft.sql.tables.accounts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * A user or a role. They share one set of names. Grants and owners go by the name, which is not given out again while any of them
 * has it. Whatever can outlast the account, such as a job or a backup, goes by the id.
 *
 * @param password empty for all but users, and for {@link Accounts#ADMIN} until it is first changed
 * @param roles those granted directly
 * @param id belongs to no other account, and goes with this one through backups
 * @param successor whether a dropped account has had the name
 * @param handovers how often something that it owned has passed to another
 */
public record Account(
        int format,
        String name,
        Kind kind,
        Optional<PasswordHash> password,
        Set<String> roles,
        String id,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean successor,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int handovers) {
    /** In the place of an id, for a login that has no account because no password is asked. */
    public static final String NO_ID = "";

    private static final int FORMAT = 1;

    public enum Kind {
        USER,
        ROLE,
        /**
         * Reserves the name of a dropped user or role for as long as it owns something, so that a new one of that name cannot
         * inherit it.
         */
        FORMER_USER
    }

    public Account {
        roles = Set.copyOf(roles);
        id = Objects.requireNonNullElse(id, NO_ID);
    }

    public static Account user(String name, PasswordHash password) {
        return bare(name, Kind.USER).withPassword(password);
    }

    public static Account bare(String name, Kind kind) {
        return new Account(
                FORMAT,
                name,
                kind,
                Optional.empty(),
                Set.of(),
                UUID.randomUUID().toString(),
                false,
                0);
    }

    static Account builtIn(String name, Kind kind) {
        return bare(name, kind).identified(name, false);
    }

    /** Whether this account is the one whose id was noted beside its name. A login's deeds pass to the first account of its name. */
    public boolean isMeantBy(String notedId) {
        return notedId.equals(id) || (notedId.equals(NO_ID) && !successor);
    }

    public Account identified(String newId, boolean isSuccessor) {
        return new Account(FORMAT, name, kind, password, roles, newId, isSuccessor, handovers);
    }

    Account withPassword(PasswordHash hash) {
        return new Account(FORMAT, name, kind, Optional.of(hash), roles, id, successor, handovers);
    }

    Account withRoles(Set<String> others) {
        return new Account(FORMAT, name, kind, password, others, id, successor, handovers);
    }

    Account afterHandover() {
        return new Account(FORMAT, name, kind, password, roles, id, successor, handovers + 1);
    }
}
