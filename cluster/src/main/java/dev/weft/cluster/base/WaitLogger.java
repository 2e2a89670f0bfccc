package dev.weft.cluster.base;

import io.airlift.log.Logger;
import java.time.Duration;

/** Logs why something is still waiting: not at once, since most waits are short, and then now and again. */
public final class WaitLogger {
    private static final Logger log = Logger.get(WaitLogger.class);

    private Deadline next = Deadline.after(Duration.ofSeconds(5));

    public void waiting(String reason) {
        if (next.passed()) {
            log.warn("%s", reason);
            next = Deadline.after(Duration.ofSeconds(30));
        }
    }
}
