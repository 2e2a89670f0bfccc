package dev.weft.cluster.membership;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.health.Observations;
import io.airlift.log.Logger;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** What this node says of itself in its heartbeats. */
public final class LocalReports {
    private static final Logger log = Logger.get(LocalReports.class);

    private final String nodeId;
    private final String bootId;
    private final Observations observations;
    private final Map<String, Supplier<?>> suppliers = new ConcurrentHashMap<>();

    public LocalReports(String nodeId, String bootId, Clock clock) {
        this.observations = new Observations(clock);
        this.nodeId = nodeId;
        this.bootId = bootId;
        suppliers.put(NodeReport.EVIDENCE, observations::evidence);
    }

    Observations observations() {
        return observations;
    }

    void publish(String name, Supplier<?> report) {
        suppliers.put(name, report);
    }

    /** Builds the report for one heartbeat. Calls take turns, so that suppliers need not be thread-safe. */
    public synchronized NodeReport report() {
        Map<String, String> reports = new HashMap<>();
        suppliers.forEach((name, supplier) -> {
            try {
                reports.put(name, Json.write(supplier.get()));
            } catch (RuntimeException e) {
                log.debug(e, "The heartbeat goes without its %s report", name);
            }
        });
        return new NodeReport(nodeId, bootId, reports);
    }
}
