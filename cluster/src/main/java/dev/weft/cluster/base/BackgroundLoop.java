package dev.weft.cluster.base;

import com.google.common.util.concurrent.Uninterruptibles;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.function.Supplier;

/** A thread that repeats a step, with a pause after each, until it is closed. A step that fails in any way is logged. */
public final class BackgroundLoop implements Registration {
    private static final Logger log = Logger.get(BackgroundLoop.class);

    private final Thread thread;
    private volatile boolean closed;

    private BackgroundLoop(Thread.Builder builder, Supplier<Duration> pause, Runnable step) {
        thread = builder.unstarted(() -> run(pause, step));
    }

    /** Runs the loop on a platform thread, which gets its turn however busy the virtual threads are. */
    public static BackgroundLoop start(String name, Supplier<Duration> pause, Runnable step) {
        return start(Thread.ofPlatform().daemon().name(name), pause, step);
    }

    public static BackgroundLoop start(Thread.Builder builder, Supplier<Duration> pause, Runnable step) {
        BackgroundLoop loop = new BackgroundLoop(builder, pause, step);
        loop.thread.start();
        return loop;
    }

    private void run(Supplier<Duration> pause, Runnable step) {
        while (!closed) {
            try {
                step.run();
            } catch (RuntimeException | Error e) {
                if (!closed) {
                    log.error(e, "A step of %s failed", thread.getName());
                }
            }
            try {
                Thread.sleep(pause.get());
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    /** Closes the loop, and waits up to so long for a step that is under way. */
    public void closeAndWait(Duration patience) {
        close();
        Uninterruptibles.joinUninterruptibly(thread, patience);
    }
}
