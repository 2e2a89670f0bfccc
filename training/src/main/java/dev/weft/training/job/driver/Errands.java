package dev.weft.training.job.driver;

import dev.weft.cluster.base.Interrupts;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Work that runs beside a driver, each piece on a thread of its own, and that is cancelled together. The threads are not
 * virtual, since planning would keep a small gateway's only carrier thread from its calls for seconds.
 */
final class Errands {
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("job-driver").factory());
    private volatile boolean cancelled;

    /** Does nothing once the errands have been cancelled. */
    synchronized void start(Runnable errand) {
        if (!cancelled) {
            threads.execute(() -> run(errand));
        }
    }

    /** An interrupt makes work fail in many ways, none of which is worth a word. */
    private void run(Runnable errand) {
        try {
            errand.run();
        } catch (RuntimeException e) {
            if (!cancelled) {
                throw e;
            }
        }
    }

    synchronized void cancel() {
        cancelled = true;
        Interrupts.sendWithoutWaitingForDisks(threads::shutdownNow);
    }

    boolean isCancelled() {
        return cancelled;
    }
}
