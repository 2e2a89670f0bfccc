package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class PeriodicTaskTest {
    /** Only a full heap ends the process. Running out of threads or of direct buffers throws the same error. */
    @Test
    void goesOnAfterRunningOutOfMemory() throws InterruptedException {
        assertGoesOnAfter(new OutOfMemoryError("Cannot reserve direct buffer memory"));
    }

    @Test
    void goesOnAfterAnyOtherError() throws InterruptedException {
        assertGoesOnAfter(new StackOverflowError());
    }

    private static void assertGoesOnAfter(Error error) throws InterruptedException {
        var steps = new AtomicInteger();
        var periodicTask = new PeriodicTask("test", Duration.ZERO, () -> {
            if (steps.incrementAndGet() == 1) {
                throw error;
            }
            Thread.currentThread().interrupt();
        });

        periodicTask.start(Clock.SYSTEM).join();

        assertThat(steps).hasValue(2);
    }
}
