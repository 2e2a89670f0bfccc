package dev.weft.sql.tables.history;

import com.google.common.collect.Comparators;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/** The wall clock, except that it runs at most twice as fast as time passes. So a clock that is set a day ahead ends no history at once. */
final class CautiousClock implements InstantSource {
    private final InstantSource wall;
    private final LongSupplier nanoTime;
    private Instant last;
    private long lastNanos;

    CautiousClock(InstantSource wall, LongSupplier nanoTime) {
        this.wall = wall;
        this.nanoTime = nanoTime;
        this.last = wall.instant();
        this.lastNanos = nanoTime.getAsLong();
    }

    @Override
    public synchronized Instant instant() {
        long nanos = nanoTime.getAsLong();
        last = Comparators.min(wall.instant(), last.plusNanos(2 * (nanos - lastNanos)));
        lastNanos = nanos;
        return last;
    }
}
