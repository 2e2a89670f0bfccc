package dev.weft.cluster.catalog;

import com.google.common.collect.Comparators;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import java.time.Duration;

/**
 * Has the leader add the time that passes to the catalog's {@link Ages}. Every gateway counts from when it first saw their
 * record, so a change of leader loses no time.
 */
public final class AgeKeeper {
    private static final Duration STEP = Duration.ofMillis(500);
    private static final Duration PERIOD_MAX = Duration.ofMinutes(5);

    /** A longer step counts only this much, since even a monotonic clock can leap when its machine is resumed. */
    private static final Duration STEP_MAX = Duration.ofSeconds(10);

    private final Catalog catalog;
    private final Clock clock;
    private final Duration period;
    private long countedRevision;
    private long lastNanos;
    private Duration passed = Duration.ZERO;

    AgeKeeper(Catalog catalog, Clock clock, Duration retention) {
        this.catalog = catalog;
        this.clock = clock;
        this.period = retention.isZero() ? PERIOD_MAX : Comparators.min(retention.dividedBy(32), PERIOD_MAX);
        this.lastNanos = clock.nanos();
    }

    /** @param retention the shortest age that matters, or zero */
    public static Registration start(Catalog catalog, Clock clock, Duration retention) {
        return BackgroundLoop.start("catalog-ages", () -> STEP, new AgeKeeper(catalog, clock, retention)::step);
    }

    void step() {
        Snapshot snapshot = catalog.latest();
        count(snapshot);
        if (catalog.isLeader() && passed.compareTo(period) >= 0) {
            try {
                catalog.commit(Ages.advance(snapshot, passed));
                count(catalog.latest());
            } catch (ClusterException _) {
                // There is no majority just now. The next step tries again.
            }
        }
    }

    private void count(Snapshot snapshot) {
        long revision = snapshot.get(Ages.KEY).map(Entry::revision).orElse(0L);
        long nanos = clock.nanos();
        passed = revision == countedRevision
                ? passed.plusNanos(Math.clamp(nanos - lastNanos, 0, STEP_MAX.toNanos()))
                : Duration.ZERO;
        countedRevision = revision;
        lastNanos = nanos;
    }
}
