package dev.weft.sql.tables.accounts;

import static io.trino.spi.StandardErrorCode.ALREADY_EXISTS;
import static io.trino.spi.StandardErrorCode.INVALID_ARGUMENTS;
import static io.trino.spi.StandardErrorCode.NOT_FOUND;
import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Account.Kind;
import io.trino.spi.TrinoException;
import io.trino.spi.security.AccessDeniedException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Where users and roles are in the catalog, and how they change. A rule refuses by throwing. */
public final class Accounts {
    /** The user that every cluster starts with, and that always remains an administrator. */
    public static final String ADMIN = "admin";

    /** The role whose members may do everything. */
    public static final String ADMINISTRATORS = "administrators";

    /** The role that every user has. */
    public static final String PUBLIC = "public";

    public static final String PREFIX = "account/";
    private static final String ABSENT = " (absent)";
    private static final int FORGOTTEN_BYTES_MAX = 256 << 10;
    private static final Pattern NAME = Pattern.compile("[a-z0-9_][a-z0-9_.@-]{0,63}");
    private static final Map<String, Account> BUILT_IN = Map.of(
            ADMIN, Account.builtIn(ADMIN, Kind.USER).withRoles(Set.of(ADMINISTRATORS)),
            ADMINISTRATORS, Account.builtIn(ADMINISTRATORS, Kind.ROLE),
            PUBLIC, Account.builtIn(PUBLIC, Kind.ROLE));

    private Accounts() {}

    /** The user that a login stands for. What was made while no password was asked keeps the login's own spelling. */
    public static String userOf(String login) {
        return login.toLowerCase(Locale.ROOT);
    }

    public static Optional<Account> find(Snapshot snapshot, String name) {
        return snapshot.get(PREFIX + name, Account.class)
                .or(() -> Optional.ofNullable(BUILT_IN.get(name)))
                .filter(account -> account.kind() != Kind.FORMER_USER);
    }

    public static Optional<Account> find(Snapshot snapshot, String name, Kind kind) {
        return find(snapshot, name).filter(account -> account.kind() == kind);
    }

    public static boolean isFormerUser(Snapshot snapshot, String name) {
        return snapshot.get(PREFIX + name, Account.class)
                .filter(account -> account.kind() == Kind.FORMER_USER)
                .isPresent();
    }

    public static boolean isBuiltIn(String name) {
        return BUILT_IN.containsKey(name);
    }

    /** The id to note beside a login. */
    public static String idOf(Snapshot snapshot, String login) {
        return find(snapshot, userOf(login)).map(Account::id).orElse(Account.NO_ID);
    }

    /**
     * Whether a login stands for the account that it stood for in a backup.
     *
     * @param ownBackup whether this cluster made it. Another's {@code admin} is another person, and so is a login without an account
     */
    public static boolean isSameAsIn(Snapshot backup, boolean ownBackup, Snapshot now, String login) {
        String name = userOf(login);
        String id = idOf(backup, name);
        if (isFormerUser(backup, name) || isFormerUser(now, name)) {
            return false;
        }
        return (ownBackup || !(id.equals(Account.NO_ID) || isBuiltIn(name)))
                && find(now, name).map(account -> account.isMeantBy(id)).orElse(id.equals(Account.NO_ID));
    }

    /** A login for an account that this cluster does not have. No user can be given that name, so it has no rights. */
    public static String absent(String login) {
        return login.endsWith(ABSENT) ? login : login + ABSENT;
    }

    /** All users or all roles, in the order of their names. */
    public static List<Account> all(Snapshot snapshot, Kind kind) {
        Map<String, Account> all = new TreeMap<>(BUILT_IN);
        snapshot.scan(PREFIX, Account.class).forEach(account -> all.put(account.name(), account));
        return all.values().stream().filter(account -> account.kind() == kind).toList();
    }

    /**
     * The own name and all the roles of a user, also through other roles. Those of a role are for the views and models that run as it.
     * The set is empty if there is no such account, and for {@link #PUBLIC}, as which nothing runs.
     */
    public static Set<String> namesOf(Snapshot snapshot, String user) {
        Set<String> names = new HashSet<>();
        Deque<String> pending = new ArrayDeque<>();
        find(snapshot, user).filter(_ -> !user.equals(PUBLIC)).ifPresent(_ -> pending.addAll(List.of(user, PUBLIC)));
        for (String name = pending.poll(); name != null; name = pending.poll()) {
            // A role that is being dropped may still be listed.
            find(snapshot, name)
                    .filter(account -> names.add(account.name()))
                    .ifPresent(account -> pending.addAll(account.roles()));
        }
        return names;
    }

    /** The roles whose rights a login has, in the order of their names. */
    public static List<String> rolesOf(Snapshot snapshot, String login) {
        return Stream.concat(namesOf(snapshot, userOf(login)).stream(), Stream.of(PUBLIC))
                .filter(name -> find(snapshot, name, Kind.ROLE).isPresent())
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether an owner is among some names, as {@link #namesOf} gives them. */
    public static boolean isAmong(String owner, Set<String> names) {
        return names.contains(userOf(owner)) && !userOf(owner).equals(PUBLIC);
    }

    /** Refuses if a login now stands for a later account than it did for a statement, whose work would be that one's. */
    public static void requireNoNamesake(Transaction.Builder change, String login, Snapshot seen) {
        change.requireUnchanged(PREFIX + userOf(login));
        requireMeant(change.snapshot(), login, idOf(seen, login));
    }

    static void requireMeant(Snapshot snapshot, String login, String notedId) {
        String name = userOf(login);
        if (find(snapshot, name).filter(account -> !account.isMeantBy(notedId)).isPresent()) {
            throw new AccessDeniedException(
                    "The account '%s' was dropped meanwhile; nothing was changed".formatted(name));
        }
    }

    static void noteHandover(Transaction.Builder change, String formerOwner) {
        find(change.snapshot(), userOf(formerOwner)).ifPresent(account -> put(change, account.afterHandover()));
    }

    /** Whether nothing that an account owned has passed to another between two snapshots. */
    public static boolean hasKeptAll(Snapshot then, Snapshot now, String login) {
        return find(then, userOf(login))
                .flatMap(was -> find(now, was.name())
                        .filter(is -> is.id().equals(was.id()) && is.handovers() == was.handovers()))
                .isPresent();
    }

    public static void create(Transaction.Builder change, Account account) {
        String name = account.name();
        if (!NAME.matcher(name).matches()) {
            throw new TrinoException(INVALID_ARGUMENTS, "A name has up to 64 letters, digits and _ . @ -");
        }
        if (find(change.snapshot(), name).isPresent()) {
            throw new TrinoException(ALREADY_EXISTS, "A user or role named '%s' already exists".formatted(name));
        }
        boolean reused = isFormerUser(change.snapshot(), name);
        if (reused && ownsAnything(change.snapshot(), name)) {
            throw new TrinoException(
                    ALREADY_EXISTS,
                    "A dropped user or role named '%s' still owns something; see SHOW GRANTS".formatted(name));
        }
        if (!mentionsOf(change.snapshot(), name).isEmpty()) {
            throw stillBeingDropped(name);
        }
        Rights.requireAllUnchanged(change.requireUnchangedUnder(PREFIX));
        put(change, account.identified(account.id(), reused));
    }

    public static TrinoException stillBeingDropped(String name) {
        return new TrinoException(TRANSACTION_CONFLICT, "'%s' is still being dropped; try again".formatted(name));
    }

    public static void setPassword(Transaction.Builder change, String user, PasswordHash password) {
        put(change, get(change, user, Kind.USER).withPassword(password));
    }

    /**
     * Drops a user or role. What was granted to it has no effect from then on, and may be too much to take back in the same
     * transaction: {@link #forgetSome} does that, and the name cannot be used again until it has.
     */
    public static void drop(Transaction.Builder change, String name, Kind kind) {
        get(change, name, kind);
        if (isBuiltIn(name)) {
            throw new TrinoException(INVALID_ARGUMENTS, "'%s' is built in, and cannot be dropped".formatted(name));
        }
        put(change, Account.bare(name, Kind.FORMER_USER));
    }

    /**
     * Takes back as much as fits into a transaction of what was granted to a dropped user or role. It writes nothing once
     * all is gone, or if the name is in use.
     */
    public static void forgetSome(Transaction.Builder change, String name) {
        if (find(change.snapshot(), name).isPresent()) {
            return;
        }
        change.requireUnchanged(PREFIX + name);
        long bytes = 0;
        for (Entry mention : mentionsOf(change.snapshot(), name)) {
            // The key stands in a condition too.
            int size = Json.toBytes(List.of(mention.key(), mention)).length;
            if (bytes > 0 && bytes + size > FORGOTTEN_BYTES_MAX) {
                return;
            }
            bytes += size;
            Optional<String> object = Rights.objectOf(mention.key());
            if (object.isPresent()) {
                Rights.regrant(change, object.get(), List.of(name), Set::clear);
            } else {
                Account member = mention.as(Account.class);
                put(change, member.withRoles(Sets.difference(member.roles(), Set.of(name))));
            }
        }
    }

    /** The records that grant something to a name, or that give it to someone as a role. */
    private static List<Entry> mentionsOf(Snapshot snapshot, String name) {
        Stream<Entry> members = snapshot.scan(PREFIX).stream()
                .filter(entry -> entry.as(Account.class).roles().contains(name));
        return Stream.concat(members, Rights.granting(snapshot, name)).toList();
    }

    public static void grantRoles(Transaction.Builder change, Set<String> roles, String member) {
        roles.forEach(role -> get(change, role, Kind.ROLE));
        Account account = get(change, member);
        put(change, account.withRoles(Sets.union(account.roles(), roles)));
    }

    public static void revokeRoles(Transaction.Builder change, Set<String> roles, String member) {
        roles.forEach(role -> get(change, role, Kind.ROLE));
        if (roles.contains(PUBLIC) || (member.equals(ADMIN) && roles.contains(ADMINISTRATORS))) {
            throw new TrinoException(INVALID_ARGUMENTS, "'%s' cannot lose a built-in role".formatted(member));
        }
        Account account = get(change, member);
        put(change, account.withRoles(Sets.difference(account.roles(), roles)));
    }

    /** Looks up a user or role, and makes the transaction require that it stays unchanged. */
    public static Account get(Transaction.Builder change, String name) {
        change.requireUnchanged(PREFIX + name);
        return find(change.snapshot(), name).orElseThrow(() -> missing("user or role", name));
    }

    private static Account get(Transaction.Builder change, String name, Kind kind) {
        change.requireUnchanged(PREFIX + name);
        return find(change.snapshot(), name, kind)
                .orElseThrow(() -> missing(kind == Kind.USER ? "user" : "role", name));
    }

    private static void put(Transaction.Builder change, Account account) {
        change.requireUnchanged(PREFIX + account.name()).put(PREFIX + account.name(), account);
    }

    private static boolean ownsAnything(Snapshot snapshot, String user) {
        return Rights.under(snapshot, "").values().stream().anyMatch(rights -> rights.isOwnedBy(user));
    }

    private static TrinoException missing(String kind, String name) {
        return new TrinoException(NOT_FOUND, "There is no %s named '%s'".formatted(kind, name));
    }
}
