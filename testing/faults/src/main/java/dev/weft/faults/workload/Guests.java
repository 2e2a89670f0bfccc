package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Refusal;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets one new user after another read and sign a book, and shuts each out again for good. At every gateway a visitor goes on as the
 * same user until it is refused, so a gateway that was cut off while the right was taken away gets its chance to forget that.
 */
final class Guests {
    private static final Duration STAY = Duration.ofSeconds(4);
    private static final Duration BETWEEN_SIGNATURES = Duration.ofSeconds(2);
    private static final String PASSWORD = "let-me-in";

    /** The ways to give a right and take it away. Each statement takes the user, the table and the role. */
    private enum Way {
        PRIVILEGE("GRANT SELECT, INSERT ON %2$s TO %1$s", "REVOKE SELECT, INSERT ON %2$s FROM %1$s"),
        ROLE("GRANT %3$s TO %1$s", "REVOKE %3$s FROM %1$s"),
        NEW_PASSWORD("GRANT %3$s TO %1$s", "ALTER USER %1$s PASSWORD 'keep-me-out'"),
        DROPPED("GRANT %3$s TO %1$s", "DROP USER IF EXISTS %1$s");

        private final String admit;
        private final String expel;

        Way(String admit, String expel) {
            this.admit = admit;
            this.expel = expel;
        }
    }

    private final Crew crew;
    private final Table book;
    private final String role;
    private final AtomicInteger invited = new AtomicInteger();
    private final AtomicLong lastSignature = new AtomicLong();
    private volatile int admitted;

    Guests(Crew crew, Table book) {
        this.crew = crew;
        this.book = book;
        role = book.name() + "_guests";
    }

    void start() {
        Client host = crew.client("host");
        host.demand(new Statement(Ask.OTHER, book.name(), "CREATE TABLE %s (signature bigint)".formatted(book.name())));
        host.demand(new Statement(Ask.OTHER, role, "CREATE ROLE " + role));
        host.demand(new Statement(Ask.OTHER, role, "GRANT SELECT, INSERT ON %s TO %s".formatted(book.name(), role)));
        crew.repeat(Crew.THINKING, () -> crew.redefine(() -> entertain(host, invited.incrementAndGet())));
        for (Gateway gateway : crew.gateways()) {
            var guest = new AtomicInteger();
            crew.repeat(Crew.THINKING, () -> {
                if (guest.get() == 0 || isRefused(gateway, guest.get())) {
                    guest.set(admitted);
                }
            });
            // Writes do not wait for the last one, so that one is at every stage when a gateway regains its majority.
            crew.repeat(BETWEEN_SIGNATURES, () -> crew.once(() -> sign(gateway, guest.get())));
        }
    }

    /** A write may take effect though its sender is turned away before the answer. So the book is read in the end. */
    void finish() {
        Client client = crew.client(Call.LAST);
        client.insist(new Statement(Ask.SIGNATURES, book.name(), "SELECT signature FROM " + book.name()));
        client.insist(book.drop());
    }

    /**
     * Admits one user, and later expels them. A user whose admission fails is abandoned, since it might yet land after
     * the expulsion.
     */
    private void entertain(Client host, int guest) {
        String user = user(guest);
        Way way = Way.values()[guest % Way.values().length];
        if (host.send(new Statement(Ask.OTHER, user, "CREATE USER %s PASSWORD '%s'".formatted(user, PASSWORD)))
                        .succeeded()
                && host.send(new Statement(Ask.ADMIT, user, way.admit.formatted(user, book.name(), role)))
                        .succeeded()) {
            admitted = guest;
            LockSupport.parkNanos(STAY.toNanos());
            host.insist(new Statement(Ask.EXPEL, user, way.expel.formatted(user, book.name(), role)));
        }
    }

    private boolean isRefused(Gateway gateway, int guest) {
        String read = "SELECT sum(signature) FROM " + book.name();
        String lookup = "SELECT signature FROM %s WHERE signature = %d".formatted(book.name(), lastSignature.get());
        visit(crew.sharing(gateway), guest, Call.NO_ARGUMENT, lookup);
        visit(crew.sharing(gateway), guest, Call.NO_ARGUMENT, read);
        return Refusal.of(visit(gateway, guest, Call.NO_ARGUMENT, read)).isPresent();
    }

    private void sign(Gateway gateway, int guest) {
        long signature = lastSignature.incrementAndGet();
        visit(gateway, guest, signature, "INSERT INTO %s VALUES %d".formatted(book.name(), signature));
    }

    private Call visit(Gateway gateway, int guest, long signature, String sql) {
        return crew.client("visitor", gateway.as(user(guest), PASSWORD))
                .send(new Statement(Ask.VISIT, user(guest), signature, sql));
    }

    private String user(int guest) {
        return book.name() + "_guest" + guest;
    }
}
