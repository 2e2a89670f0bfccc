package dev.weft.sql.trino.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Each user's share of lookups: a bucket of tokens that refills at a steady rate. */
final class UserShares {
    private static final long NANOS_PER_TOKEN = 200_000_000;
    private static final long BURST_NANOS = 50 * NANOS_PER_TOKEN;

    private final LongSupplier clock;

    /** When each bucket will be full again. A user who is not here has a full one. */
    private final Map<String, Long> fullAt = new HashMap<>();

    UserShares(LongSupplier nanoClock) {
        this.clock = nanoClock;
    }

    /** Takes tokens, if the user has so many. */
    boolean take(String user, int tokens) {
        long now = clock.getAsLong();
        long missing = Math.max(0, fullAt.getOrDefault(user, now) - now) + tokens * NANOS_PER_TOKEN;
        if (missing > BURST_NANOS) {
            return false;
        }
        fullAt.put(user, now + missing);
        return true;
    }

    void forgetFullBuckets() {
        long now = clock.getAsLong();
        fullAt.values().removeIf(time -> time - now <= 0);
    }
}
