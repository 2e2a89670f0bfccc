package dev.weft.training.job.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.training.job.HangingSync;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

final class ErrandsTest {
    /** A driver cancels its errands under its lock, for which the nodes' reports and all other jobs wait. */
    @Test
    void cancellingDoesNotWaitForADisk() {
        var disk = new HangingSync();
        var errands = new Errands();
        errands.start(disk::sync);
        disk.assertIsInterruptedWithoutHoldingUp(errands::cancel);
    }

    @Test
    void anErrandThatIsCancelledDoesNotFailItsThread() throws InterruptedException {
        var errands = new Errands();
        var thread = new CompletableFuture<Thread>();
        var failure = new AtomicReference<Throwable>();
        errands.start(() -> {
            Thread.currentThread().setUncaughtExceptionHandler((_, thrown) -> failure.set(thrown));
            thread.complete(Thread.currentThread());
            try {
                new CountDownLatch(1).await();
            } catch (InterruptedException _) {
                throw new CancellationException("Planning was interrupted");
            }
        });
        Thread planning = thread.join();
        errands.cancel();
        planning.join();

        assertThat(failure).hasNullValue();
    }
}
