package dev.weft.cluster.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** A deadline for a blocking channel, which has none of its own: unless the alarm is closed first, the channel is. */
final class Alarm implements AutoCloseable {
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("rpc-deadlines").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private final ScheduledFuture<?> pending;

    private Alarm(ScheduledFuture<?> pending) {
        this.pending = pending;
    }

    static Alarm closing(Closeable channel, Duration after) {
        return new Alarm(TIMER.schedule(() -> closeQuietly(channel), after.toNanos(), NANOSECONDS));
    }

    static void closeQuietly(Closeable channel) {
        try {
            channel.close();
        } catch (IOException _) {
            // Nothing more will be read or written either way.
        }
    }

    @Override
    public void close() {
        pending.cancel(false);
    }
}
