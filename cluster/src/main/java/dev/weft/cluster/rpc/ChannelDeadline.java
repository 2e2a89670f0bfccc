package dev.weft.cluster.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gives a blocking channel a deadline, which it otherwise lacks, by closing the channel when the time is up. Closing
 * this object first cancels that.
 */
public final class ChannelDeadline implements AutoCloseable {
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("rpc-deadlines").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private final AtomicBoolean armed = new AtomicBoolean(true);
    private final ScheduledFuture<?> pending;

    private ChannelDeadline(Closeable channel, Duration after) {
        Runnable ring = () -> {
            if (armed.getAndSet(false)) {
                closeQuietly(channel);
            }
        };
        pending = TIMER.schedule(ring, NANOSECONDS.convert(after), NANOSECONDS);
    }

    public static ChannelDeadline closing(Closeable channel, Duration after) {
        return new ChannelDeadline(channel, after);
    }

    static void closeQuietly(Closeable channel) {
        try {
            channel.close();
        } catch (IOException _) {
            // Nothing more will be read or written either way.
        }
    }

    /** Cancels the deadline. Returns false if it is too late, and the channel is closed or about to be. */
    boolean disarm() {
        pending.cancel(false);
        return armed.getAndSet(false);
    }

    @Override
    public void close() {
        disarm();
    }
}
