package dev.weft.store.node;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import io.airlift.log.Logger;
import java.time.Duration;

/** Background work: a step to take again and again, with a pause after each. */
public record PeriodicTask(String name, Duration pause, Runnable step) {
    private static final Logger log = Logger.get(PeriodicTask.class);

    /** Runs until the thread is interrupted. */
    Thread start(Clock clock) {
        return Thread.ofPlatform().name("store-" + name).daemon().start(() -> {
            try {
                while (true) {
                    clock.sleep(pause);
                    takeStep();
                }
            } catch (InterruptedException _) {
                // The node is stopping.
            }
        });
    }

    private void takeStep() {
        try {
            step.run();
        } catch (ClusterException e) {
            log.debug("The %s will try again: %s", name, e.getMessage());
        } catch (RuntimeException | Error e) {
            if (!Thread.currentThread().isInterrupted()) {
                log.error(e, "The %s failed, and will try again", name);
            }
        }
    }
}
