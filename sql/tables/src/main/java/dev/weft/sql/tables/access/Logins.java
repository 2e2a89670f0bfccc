package dev.weft.sql.tables.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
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
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.PasswordHash;
import dev.weft.sql.tables.catalog.Tables;
import io.trino.spi.TrinoException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Checks passwords on a gateway. Hashing one takes a tenth of a second, so each is hashed once and then remembered, and
 * a flood of guesses can hold only a few threads and cores: users who have signed in before do not notice it. Those who
 * have not go ahead of it, because all the guesses from one address wait in the line as one greedy user.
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

    private final Catalog catalog;
    private final String firstPassword;
    private final FairQueue hashing;

    /** The names for which an address has lately offered a wrong password. */
    private final Cache<Claim, Boolean> failed = CacheBuilder.newBuilder()
            .maximumSize(REMEMBERED_MAX)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    private record Claim(String address, String user) {}
    /** A fast hash for remembering verified passwords. Each process gives it a new random key. */
    private final HashFunction quickHash =
            Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(UTF_8));
    /**
     * The quick hashes of passwords that were found right. They are keyed by the stored hash, so that a change of
     * password makes the old one unknown.
     */
    private final Cache<PasswordHash, HashCode> verified =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_MAX).build();

    public Logins(Catalog catalog, Secret secret, int cores) {
        this.catalog = catalog;
        this.firstPassword = firstPassword(secret);
        this.hashing = new FairQueue(
                new FairQueue.Limits(Math.max(1, cores / 2), 0, WAITING_MAX, WAITING_MAX),
                _ -> false,
                System::nanoTime);
    }

    /** The password of {@link Accounts#ADMIN} until it is changed. It tells nothing of the secret. */
    public static String firstPassword(Secret secret) {
        return secret.derive("the administrator's first password").substring(0, FIRST_PASSWORD_LENGTH);
    }

    public SignIn verify(String user, String password, String address) {
        var claim = new Claim(address, user);
        try {
            return isRight(catalog.snapshot(), claim, password) ? SignIn.CONFIRMED : SignIn.REFUSED;
        } catch (CatalogUnavailable _) {
            return isRight(catalog.latest(), claim, password) ? SignIn.PROVISIONAL : SignIn.REFUSED;
        }
    }

    /** Checks a password. It takes as long to refuse an unknown user as a wrong password. */
    private boolean isRight(Snapshot snapshot, Claim claim, String password) {
        Optional<Account> account = Accounts.find(snapshot, claim.user(), Account.Kind.USER);
        if (account.isPresent() && account.get().password().isEmpty()) {
            return MessageDigest.isEqual(password.getBytes(UTF_8), firstPassword.getBytes(UTF_8));
        }
        PasswordHash stored = account.flatMap(Account::password).orElseGet(PasswordHash::decoy);
        HashCode offered = quickHash.hashString(password, UTF_8);
        BooleanSupplier known = () -> offered.equals(verified.getIfPresent(stored));
        boolean guessing = account.isEmpty() || failed.getIfPresent(claim) != null;
        // Many connections of one user arrive together, and only the first need hash.
        return known.getAsBoolean()
                || inTurn(guessing ? claim.address() : claim.toString(), () -> {
                    boolean right = known.getAsBoolean() || stored.matches(password);
                    if (right) {
                        verified.put(stored, offered);
                    } else if (account.isPresent()) {
                        failed.put(claim, true);
                    }
                    return right;
                });
    }

    /** Replaces the password in a statement by its hash, since the engine keeps and shows the text of statements. */
    public String conceal(String sql, String user) {
        Optional<AccessStatement> statement;
        try {
            statement = AccessParser.parse(sql, Tables.DEFAULT_SCHEMA);
        } catch (TrinoException _) {
            // The engine will report the syntax error.
            return sql;
        }
        AccessStatement.Password password = switch (statement.orElse(null)) {
            case AccessStatement.CreateUser create -> create.password();
            case AccessStatement.AlterUser alter -> alter.password();
            case null, default -> null;
        };
        return password == null
                ? sql
                : sql.substring(0, password.start()) + " HASH '"
                        + inTurn(user, password::hash).text() + "'" + sql.substring(password.end());
    }

    private <T> T inTurn(String party, Supplier<T> slow) {
        FairQueue.Ticket ticket = hashing.join(party);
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
