package dev.weft.sql.tables.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.rpc.ClusterCertificate;
import dev.weft.cluster.rpc.Secret;
import dev.weft.knownbugs.KnownBug;
import dev.weft.sql.spi.statement.FairQueue;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.PasswordHash;
import dev.weft.testkit.MemoryCatalog;
import io.airlift.security.pem.PemReader;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CredentialsTest {
    private static final Secret SECRET = Secret.of("a secret that is the same in every run");
    private static final PasswordHash CHEAP = new PasswordHash("pbkdf2-sha256:100000:" + "ab".repeat(16)
            + ":794db575b494ff8c99c31c438b30d4f9b018f6b5660031709d9ec1bbad3c43e4");

    /** If another JDK made another key of the same secret, every client's copy of the certificate would stop working. */
    @Test
    void theAuthoritysKeyFollowsFromTheSecretAlone() throws Exception {
        byte[] key = PemReader.readCertificateChain(new ClusterCertificate(SECRET).authority())
                .getFirst()
                .getPublicKey()
                .getEncoded();
        assertThat(Hashing.sha256().hashBytes(key).toString()).startsWith("8f1931717a3aa2f5");
    }

    /** The hash was made by Python's hashlib. */
    @Test
    void aHashFromElsewhereMatchesItsPasswordAlone() {
        var hash = new PasswordHash("pbkdf2-sha256:100000:" + "ab".repeat(16)
                + ":794db575b494ff8c99c31c438b30d4f9b018f6b5660031709d9ec1bbad3c43e4");
        assertThat(hash.matches("open sésame")).isTrue();
        assertThat(hash.matches("open sesame")).isFalse();
    }

    @Test
    void aFloodOfGuessesIsTurnedAwayAndDoesNotStopThoseWhoHaveSignedIn() throws Exception {
        Catalog catalog = new MemoryCatalog();
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            Accounts.create(change, Account.user("ann", CHEAP));
            return change.build();
        });
        Logins logins = new Logins(catalog, SECRET, 2);
        Logins.Client hers = newConnection();
        assertThat(logins.verify("ann", "open sésame", hers).signIn()).isEqualTo(SignIn.CONFIRMED);

        var turnedAway = new CountDownLatch(1);
        List<Future<Boolean>> guesses = new ArrayList<>();
        try (ExecutorService guessers = Executors.newCachedThreadPool()) {
            while (turnedAway.getCount() > 0 && guesses.size() < 2000) {
                guesses.add(guessers.submit(() -> {
                    try {
                        return logins.verify("ann", "a guess", newConnection()).signIn() != SignIn.REFUSED;
                    } catch (Logins.Busy _) {
                        turnedAway.countDown();
                        return false;
                    }
                }));
            }
            assertThat(turnedAway.getCount()).isZero();
            assertThat(logins.verify("ann", "open sésame", hers).signIn()).isEqualTo(SignIn.CONFIRMED);
        }
        assertThat(guesses).noneMatch(Future::resultNow);
    }

    @Test
    void aFirstSignInGoesAheadOfSeventyGuessersAtTheSameAddress() {
        Catalog catalog = new MemoryCatalog();
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            Accounts.create(change, Account.user("ann", CHEAP));
            Accounts.create(change, Account.user("bob", CHEAP));
            return change.build();
        });
        Logins logins = new Logins(catalog, SECRET, 2);
        assertThat(logins.verify("bob", "a guess", newConnection()).signIn()).isEqualTo(SignIn.REFUSED);

        var lineIsFull = new CompletableFuture<Void>();
        try (ExecutorService guessers = Executors.newCachedThreadPool()) {
            for (int guesser = 0; guesser < 70; guesser++) {
                String name = guesser % 10 == 0 ? "nobody" + guesser : "bob";
                guessers.submit(() -> {
                    while (!guessers.isShutdown()) {
                        try {
                            logins.verify(name, "a guess", newConnection());
                        } catch (Logins.Busy _) {
                            lineIsFull.complete(null);
                            Thread.yield();
                        }
                    }
                });
            }
            lineIsFull.join();
            assertThat(logins.verify("ann", "open sésame", newConnection()).signIn())
                    .isEqualTo(SignIn.CONFIRMED);
        }
    }

    /** If the right password got past a full line, being turned away would tell a guesser "wrong" at no cost. */
    @Test
    void aFullLineTurnsAGuesserAwayWhetherTheGuessIsRightOrWrong() {
        Catalog catalog = new MemoryCatalog();
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            Accounts.create(change, Account.user("ann", CHEAP));
            return change.build();
        });
        var line = new FairQueue(new FairQueue.Limits(1, 0, 4, 4), _ -> false, System::nanoTime);
        Logins logins = new Logins(catalog, SECRET, line);
        Logins.Client hers = newConnection();
        Logins.Client guesser = newConnection();
        assertThat(logins.verify("ann", "open sésame", hers).signIn()).isEqualTo(SignIn.CONFIRMED);
        assertThat(logins.verify("ann", "a guess", guesser).signIn()).isEqualTo(SignIn.REFUSED);

        FairQueue.Ticket hashing = line.join("another");
        IntStream.range(0, 4).forEach(party -> line.join("party " + party));
        for (Logins.Client client : List.of(guesser, newConnection(), new Logins.Client("elsewhere", "1"))) {
            for (String guess : List.of("open sésame", "another guess")) {
                assertThatThrownBy(() -> logins.verify("ann", guess, client)).isInstanceOf(Logins.Busy.class);
            }
            assertThatThrownBy(() -> logins.verify("admin", "a guess", client)).isInstanceOf(Logins.Busy.class);
        }
        assertThat(logins.verify("ann", "open sésame", hers).signIn()).isEqualTo(SignIn.CONFIRMED);
        line.leave(hashing);
    }

    @Test
    void aUsersNewConnectionGoesAheadOfThoseThatGuessHerPassword() {
        Catalog catalog = new MemoryCatalog();
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            Accounts.create(change, Account.user("ann", CHEAP));
            return change.build();
        });
        var line = new FairQueue(new FairQueue.Limits(1, 0, 4, 4), _ -> false, System::nanoTime);
        Logins logins = new Logins(catalog, SECRET, line);
        Logins.Client guesser = newConnection();
        assertThat(logins.verify("ann", "a guess", guesser).signIn()).isEqualTo(SignIn.REFUSED);

        var lineIsFull = new CompletableFuture<Void>();
        try (ExecutorService guessers = Executors.newCachedThreadPool()) {
            for (int thread = 0; thread < 8; thread++) {
                guessers.submit(() -> {
                    while (!guessers.isShutdown()) {
                        try {
                            logins.verify("ann", "a guess", guesser);
                        } catch (Logins.Busy _) {
                            lineIsFull.complete(null);
                            Thread.yield();
                        }
                    }
                });
            }
            lineIsFull.join();
            assertThat(logins.verify("ann", "open sésame", newConnection()).signIn())
                    .isEqualTo(SignIn.CONFIRMED);
        }
    }

    @Test
    @KnownBug(value = "guesser-at-a-users-address-turns-her-away", failsWith = "Too many users are signing in")
    void aUserGetsInBesideAGuesserAtHerAddressWhoConnectsAnewForEachGuess() {
        Catalog catalog = new MemoryCatalog();
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            Accounts.create(change, Account.user("ann", CHEAP));
            return change.build();
        });
        var line = new FairQueue(new FairQueue.Limits(1, 0, 4, 4), _ -> false, System::nanoTime);
        Logins logins = new Logins(catalog, SECRET, line);
        assertThat(logins.verify("ann", "open sésame", newConnection()).signIn())
                .isEqualTo(SignIn.CONFIRMED);
        assertThat(logins.verify("ann", "a guess", newConnection()).signIn()).isEqualTo(SignIn.REFUSED);

        FairQueue.Ticket hashing = line.join("another");
        var lineIsFull = new CompletableFuture<Void>();
        try (ExecutorService guessers = Executors.newCachedThreadPool()) {
            for (int guess = 0; guess < 5; guess++) {
                guessers.submit(() -> {
                    try {
                        logins.verify("ann", "a guess", newConnection());
                    } catch (Logins.Busy _) {
                        lineIsFull.complete(null);
                    }
                });
            }
            lineIsFull.join();
            try {
                assertThat(logins.verify("ann", "open sésame", newConnection()).signIn())
                        .isEqualTo(SignIn.CONFIRMED);
            } finally {
                line.leave(hashing);
            }
        }
    }

    @Test
    void guessesAtManyNamesTurnAwayNobodyAtAnotherAddress() throws Exception {
        assertThat(signInBesideGuessesAtFiveNames(new Logins.Client("elsewhere", "1")))
                .isEqualTo(SignIn.CONFIRMED);
    }

    @Test
    @KnownBug(value = "guesser-at-a-users-address-turns-her-away", failsWith = "Too many users are signing in")
    void norDoTheyAtTheGuessersOwn() throws Exception {
        assertThat(signInBesideGuessesAtFiveNames(newConnection())).isEqualTo(SignIn.CONFIRMED);
    }

    /** The line has four places, and stands still until one of the five who want them has been turned away. */
    private static SignIn signInBesideGuessesAtFiveNames(Logins.Client hers) throws Exception {
        Catalog catalog = new MemoryCatalog();
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            Accounts.create(change, Account.user("ann", CHEAP));
            IntStream.range(0, 5).forEach(user -> Accounts.create(change, Account.user("user" + user, CHEAP)));
            return change.build();
        });
        var line = new FairQueue(new FairQueue.Limits(1, 0, 4, 4), _ -> false, System::nanoTime);
        Logins logins = new Logins(catalog, SECRET, line);
        FairQueue.Ticket hashing = line.join("another");

        var turnedAway = new Semaphore(0);
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            for (int user = 0; user < 5; user++) {
                String name = "user" + user;
                clients.submit(() -> {
                    try {
                        logins.verify(name, "a guess", newConnection());
                    } finally {
                        turnedAway.release();
                    }
                });
            }
            turnedAway.acquire();
            clients.submit(() -> {
                turnedAway.acquire();
                line.leave(hashing);
                return null;
            });
            try {
                return logins.verify("ann", "open sésame", hers).signIn();
            } finally {
                turnedAway.release();
            }
        }
    }

    private static Logins.Client newConnection() {
        return new Logins.Client("here", UUID.randomUUID().toString());
    }
}
