package dev.weft.sql.trino.admission;

import dev.weft.cluster.rpc.Address;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * How far apart a gateway starts its clients' statements, so that the nodes that train keep to their {@link TokenBucketQuota}. A
 * node can hold back a task's turns, but not the cost of making, watching and ending it, so only the gateway can save those. The
 * gap is in proportion to the time that the node deepest in debt needs to recover. It therefore grows until statements cost what
 * the quota allows, whatever they cost and however many gateways send them.
 */
public final class Pace {
    /** The news of a statement's cost comes late, and a pace that followed it in full would lurch between bursts and halts. */
    private static final int DAMPING = 4;

    /** Whatever keeps a node in debt, the shortest line is served within eight seconds. */
    private static final long GAP_NANOS_MAX = 1_500_000_000;

    private final LongSupplier clock;
    private final Map<Address, Long> recoveredAt = new ConcurrentHashMap<>();

    public Pace(LongSupplier nanoClock) {
        this.clock = nanoClock;
    }

    /** Notes what a node has said in its report on a client's task. */
    public void heard(Address node, long recoveryNanos) {
        recoveredAt.put(node, clock.getAsLong() + recoveryNanos);
    }

    long gapNanos() {
        long now = clock.getAsLong();
        recoveredAt.values().removeIf(time -> time - now <= 0);
        long longest = recoveredAt.values().stream()
                .mapToLong(time -> time - now)
                .max()
                .orElse(0);
        return Math.clamp(longest / DAMPING, 0, GAP_NANOS_MAX);
    }
}
