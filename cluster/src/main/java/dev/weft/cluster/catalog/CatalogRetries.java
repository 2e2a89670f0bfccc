package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.RemoteFailure;
import java.time.Duration;

/**
 * Retries a call to the catalog for long enough to outlast an election, and no longer. The call must be safe to repeat.
 */
public final class CatalogRetries {
    public static final Duration PATIENCE = Duration.ofSeconds(5);

    /** How long a call waits for disks that are slow. One that takes longer counts as failed. */
    public static final Duration SLOW_DISK_PATIENCE = Duration.ofSeconds(30);

    public static final String NO_MAJORITY =
            "The catalog is unavailable, because no majority of the gateways, or of their witnesses, answers";

    private static final Duration PAUSE = Duration.ofMillis(40);

    private CatalogRetries() {}

    public interface Attempt<T> {
        /** @throws ClusterException if the call failed and should be tried again */
        T run(Deadline deadline) throws InterruptedException;
    }

    public static <T> T repeat(Attempt<T> attempt) {
        return repeat(PATIENCE, attempt);
    }

    public static <T> T repeat(Duration patience, Attempt<T> attempt) {
        Deadline deadline = Deadline.after(patience);
        try {
            while (true) {
                try {
                    return attempt.run(deadline);
                } catch (ClusterException e) {
                    Thread.sleep(PAUSE);
                    if (deadline.passed()) {
                        throw unavailable(e);
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CatalogUnavailable("Interrupted while waiting for the catalog", e);
        }
    }

    public static CatalogUnavailable unavailable(ClusterException cause) {
        return new CatalogUnavailable(NO_MAJORITY + "; try again" + reasonIn(cause), cause);
    }

    /** What follows {@link #NO_MAJORITY} in the error of a caller that gives up without a call. */
    public static String reasonOf(Catalog catalog) {
        return catalog.whyUnavailable()
                .map(why -> reasonIn(new GatewayNotAnswering(why)))
                .orElse("");
    }

    private static String reasonIn(ClusterException e) {
        if (e instanceof RemoteFailure remote && remote.is(GatewayNotAnswering.class)) {
            return ". Another node says: " + e.getMessage();
        }
        return e instanceof GatewayNotAnswering ? ". " + e.getMessage() : "";
    }
}
