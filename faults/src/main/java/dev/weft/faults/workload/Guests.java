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
import java.util.concurrent.locks.LockSupport;

/**
 * Lets one new user after another read a table, and shuts each out again for good. At every gateway a visitor goes on as the
 * same user until it is refused, so a gateway that was cut off while the right was taken away gets its chance to forget that.
 */
final class Guests {
    private static final Duration STAY = Duration.ofSeconds(4);
    private static final String PASSWORD = "let-me-in";

    /** Each takes the user, the table and the role. */
    private enum Way {
        PRIVILEGE("GRANT SELECT ON %2$s TO %1$s", "REVOKE SELECT ON %2$s FROM %1$s"),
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
    private final Table table;
    private final String role;
    private final AtomicInteger invited = new AtomicInteger();
    private volatile int admitted;

    Guests(Crew crew, Table table) {
        this.crew = crew;
        this.table = table;
        role = table.name() + "_guests";
    }

    void start() {
        Client host = crew.client("host");
        host.demand(new Statement(Ask.OTHER, role, "CREATE ROLE " + role));
        host.demand(new Statement(Ask.OTHER, role, "GRANT SELECT ON %s TO %s".formatted(table.name(), role)));
        crew.repeat(Crew.THINKING, () -> crew.redefine(() -> entertain(host, invited.incrementAndGet())));
        for (Gateway gateway : crew.gateways()) {
            var guest = new AtomicInteger();
            crew.repeat(Crew.THINKING, () -> {
                if (guest.get() == 0 || isRefused(gateway, guest.get())) {
                    guest.set(admitted);
                }
            });
        }
    }

    /** A user whose admission fails is abandoned, since it might yet land after the expulsion. */
    private void entertain(Client host, int guest) {
        String user = user(guest);
        Way way = Way.values()[guest % Way.values().length];
        if (host.send(new Statement(Ask.OTHER, user, "CREATE USER %s PASSWORD '%s'".formatted(user, PASSWORD)))
                        .succeeded()
                && host.send(new Statement(Ask.ADMIT, user, way.admit.formatted(user, table.name(), role)))
                        .succeeded()) {
            admitted = guest;
            LockSupport.parkNanos(STAY.toNanos());
            host.insist(new Statement(Ask.EXPEL, user, way.expel.formatted(user, table.name(), role)));
        }
    }

    private boolean isRefused(Gateway gateway, int guest) {
        Call visit = crew.client("visitor", gateway.as(user(guest), PASSWORD))
                .send(new Statement(Ask.VISIT, user(guest), table.lookup(0).text()));
        return Refusal.of(visit).isPresent();
    }

    private String user(int guest) {
        return table.name() + "_guest" + guest;
    }
}
