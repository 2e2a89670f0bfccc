package dev.weft.sql.tables.connector.scope;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogUnavailable;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Keeps a statement's waits for a majority of the gateways from adding up. Trino asks again after a listing has failed,
 * and restarts it too; and statements that queue for a slot would each wait only once those before them had given up.
 */
final class Outages {
    /** How long a statement that has waited in vain does not wait again. */
    private static final Duration REMEMBERED = Duration.ofSeconds(30);

    /** A statement of this age has been in a queue, and does not wait if another has just waited in vain. */
    private static final Duration QUEUED_LONG = Duration.ofSeconds(20);

    private record Outage(CatalogUnavailable failure, Deadline forgotten) {}

    private final Clock clock;
    private volatile Outage latest;

    Outages(Clock clock) {
        this.clock = clock;
    }

    /** The waits of one statement, which begins now. */
    final class OfStatement {
        private final Deadline queuedLong = Deadline.after(QUEUED_LONG, clock);
        private Outage own;

        <T> T unlessKnown(Supplier<T> call) {
            failIfRecent(own);
            if (queuedLong.passed()) {
                failIfRecent(latest);
            }
            try {
                return call.get();
            } catch (CatalogUnavailable e) {
                own = new Outage(e, Deadline.after(REMEMBERED, clock));
                latest = new Outage(e, Deadline.after(CatalogRetries.PATIENCE, clock));
                throw e;
            }
        }
    }

    private static void failIfRecent(Outage outage) {
        if (outage != null && !outage.forgotten.passed()) {
            throw outage.failure;
        }
    }
}
