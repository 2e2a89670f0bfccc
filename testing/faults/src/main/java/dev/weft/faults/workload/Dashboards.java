package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Statement;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Clients that repeat a few statements with a user's defaults, and so get shared results and kept plans. The rules judge their
 * reads like any other, so a stale one breaks a promise.
 */
final class Dashboards {
    private Dashboards() {}

    /** At each gateway, two send a statement at once, so that one waits for the other's result. Then one asks for it again. */
    static void start(Crew crew, Supplier<List<Statement>> panels) {
        for (Gateway gateway : crew.gateways()) {
            Client viewer = crew.client("dashboard-" + gateway.name(), crew.sharing(gateway));
            Client twin = crew.client("dashboard-twin-" + gateway.name(), crew.sharing(gateway));
            crew.repeat(Crew.THINKING.multipliedBy(2), () -> {
                List<Statement> all = panels.get();
                Statement panel = all.get(ThreadLocalRandom.current().nextInt(all.size()));
                Thread beside = crew.spawn("dashboard", () -> twin.send(panel));
                viewer.send(panel);
                viewer.send(panel);
                Crew.join(beside);
            });
        }
    }
}
