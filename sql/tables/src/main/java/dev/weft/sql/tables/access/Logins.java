package dev.weft.sql.tables.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Secret;
import dev.weft.sql.spi.statement.FairQueue;
import dev.weft.sql.tables.access.syntax.AccessParser;
import dev.weft.sql.tables.access.syntax.AccessStatement;
import dev.weft.sql.tables.access.syntax.AccessStatement.Password;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.PasswordHash;
import dev.weft.sql.tables.accounts.SenderMark;
import dev.weft.sql.tables.catalog.Tables;
import io.trino.spi.TrinoException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Checks passwords on a gateway. Hashing one takes a tenth of a second, so each is hashed once and then remembered, and
 * a flood of guesses can hold only a few threads and cores.
 *
 * <p>Comparing an offer with a remembered password is free, so a guesser must not get that for each guess. It is done out
 * of turn only for a connection or an address that has given the right password, and one wrong offer ends that. All else
 * waits in a line, where those who have been wrong count as one greedy user for each address, and the others go ahead.
 * A full line turns away a client of the address that has most places in it.
 */
public final class Logins {
    private static final int REMEMBERED_MAX = 100_000;
    private static final int WAITING_MAX = 48;
    private static final int FIRST_PASSWORD_LENGTH = 32;

    /** Too many passwords are waiting to be hashed. The client should try again shortly. */
    public static final class Busy extends RuntimeException {
        Busy() {
            super("Too many users are signing in; try again");
        }
    }

    /** The password is not the one that this gateway last knew, but no majority can say whether that has changed. */
    public static final class Unknown extends RuntimeException {
        Unknown() {
            super(SignIn.CANNOT_BE_CHECKED);
        }
    }

    /** @param accountId that of the account against whose password the offer was checked */
    public record Verdict(SignIn signIn, String accountId) {
        /** What travels with the request. */
        public Map<String, String> credentials() {
            return ImmutableMap.<String, String>builder()
                    .putAll(signIn.credentials())
                    .putAll(SenderMark.of(accountId))
                    .buildOrThrow();
        }
    }

    /** @param connection tells the connections from one address apart */
    public record Client(String address, String connection) {
        private Client anyConnection() {
            return new Client(address, "");
        }
    }

    /** A user's password as it is stored. What is remembered under it is forgotten by a change of password. */
    private record Credential(String user, PasswordHash stored) {}

    private record Claim(Client client, Credential credential) {
        Claim ofAddress() {
            return new Claim(client.anyConnection(), credential);
        }
    }

    private final Catalog catalog;
    private final String firstPassword;
    private final FairQueue hashing;

    /** A fast hash for remembering verified passwords. Each process gives it a new random key. */
    private final HashFunction quickHash =
            Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(UTF_8));

    /** The quick hashes of the passwords that were found right. */
    private final Cache<Credential, HashCode> verified =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_MAX).build();

    /** The same, for the connections and addresses that are answered out of turn. */
    private final Cache<Claim, HashCode> trusted =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_MAX).build();

    /** The connections and addresses that have lately offered a wrong password for a user. */
    private final Cache<Claim, Boolean> failed = CacheBuilder.newBuilder()
            .maximumSize(REMEMBERED_MAX)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    public Logins(Catalog catalog, Secret secret, int cores) {
        this(
                catalog,
                secret,
                new FairQueue(
                        new FairQueue.Limits(Math.max(1, cores / 2), 0, WAITING_MAX, WAITING_MAX),
                        _ -> false,
                        System::nanoTime));
    }

    Logins(Catalog catalog, Secret secret, FairQueue hashing) {
        this.catalog = catalog;
        this.firstPassword = firstPassword(secret);
        this.hashing = hashing;
    }

    /** The password of {@link Accounts#ADMIN} until it is changed. It tells nothing of the secret. */
    public static String firstPassword(Secret secret) {
        return secret.derive("the administrator's first password").substring(0, FIRST_PASSWORD_LENGTH);
    }

    public Verdict verify(String user, String password, Client client) {
        try {
            Snapshot snapshot = catalog.snapshot();
            return new Verdict(
                    isRight(snapshot, user, password, client) ? SignIn.CONFIRMED : SignIn.REFUSED,
                    Accounts.idOf(snapshot, user));
        } catch (CatalogUnavailable _) {
            Snapshot known = catalog.latest();
            if (!isRight(known, user, password, client)) {
                throw new Unknown();
            }
            return new Verdict(SignIn.PROVISIONAL, Accounts.idOf(known, user));
        }
    }

    /** Checks a password. It takes as long to refuse an unknown user as a wrong password. */
    private boolean isRight(Snapshot snapshot, String user, String password, Client client) {
        Optional<Account> account = Accounts.find(snapshot, user, Account.Kind.USER);
        PasswordHash stored = account.flatMap(Account::password).orElseGet(PasswordHash::decoy);
        if (account.isEmpty()) {
            return inTurn(client.address(), client.address(), () -> stored.matches(password));
        }
        var claim = new Claim(client, new Credential(user, stored));
        HashCode offered = quickHash.hashString(password, UTF_8);
        boolean right = isTrusted(claim, offered)
                || isTrusted(claim.ofAddress(), offered)
                || inTurn(partyOf(claim), client.address(), () -> {
                    // Many connections of one user arrive together, and only the first need hash.
                    boolean matches = offered.equals(verified.getIfPresent(claim.credential()))
                            || (account.get().password().isEmpty() && isFirstPassword(password))
                            || stored.matches(password);
                    if (matches) {
                        verified.put(claim.credential(), offered);
                    } else {
                        failed.putAll(Map.of(claim, true, claim.ofAddress(), true));
                    }
                    return matches;
                });
        if (right) {
            trusted.put(claim, offered);
            trusted.asMap().computeIfAbsent(claim.ofAddress(), address -> hasFailed(address) ? null : offered);
        }
        return right;
    }

    /** Compares an offer with the password that a client gave before. Of any number of wrong ones, only one gets that far. */
    private boolean isTrusted(Claim claim, HashCode offered) {
        HashCode kept = trusted.asMap().computeIfPresent(claim, (_, known) -> {
            if (known.equals(offered)) {
                return known;
            }
            failed.put(claim, true);
            return null;
        });
        return kept != null;
    }

    /** The name under which a client waits. A new connection goes ahead of those beside it that have been wrong. */
    private String partyOf(Claim claim) {
        String address = claim.client().address();
        if (hasFailed(claim)) {
            return address;
        }
        return hasFailed(claim.ofAddress())
                ? address + " anew"
                : address + " as " + claim.credential().user();
    }

    private boolean hasFailed(Claim claim) {
        return failed.getIfPresent(claim) != null;
    }

    private boolean isFirstPassword(String password) {
        return MessageDigest.isEqual(password.getBytes(UTF_8), firstPassword.getBytes(UTF_8));
    }

    /** Replaces the password in a statement by its hash, since the engine keeps and shows the text of statements. */
    public String conceal(String sql, String user) {
        Optional<Password> password;
        try {
            password = AccessParser.parse(sql, Tables.DEFAULT_SCHEMA).flatMap(AccessStatement::newPassword);
        } catch (TrinoException _) {
            // The engine will report the syntax error, and record no more than the statement's beginning.
            return sql;
        }
        return password.map(clear -> sql.substring(0, clear.start()) + " HASH '"
                        + inTurn(user, user, clear::hash).text() + "'" + sql.substring(clear.end()))
                .orElse(sql);
    }

    private <T> T inTurn(String party, String group, Supplier<T> slow) {
        FairQueue.Ticket ticket = hashing.join(party, group);
        try {
            if (!ticket.turn().join()) {
                throw new Busy();
            }
            return slow.get();
        } finally {
            hashing.leave(ticket);
        }
    }
}
