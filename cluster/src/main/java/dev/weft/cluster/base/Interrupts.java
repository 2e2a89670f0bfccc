package dev.weft.cluster.base;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** To interrupt a thread that is using a file closes that file, which waits for as long as the disk takes to answer. */
public final class Interrupts {
    private static final Duration PATIENCE = Duration.ofMillis(200);

    private Interrupts() {}

    /** Runs an action that interrupts threads. If that is held up, it goes on in the background. */
    public static void sendWithoutWaitingForDisks(Runnable interrupting) {
        Uninterruptibles.joinUninterruptibly(Thread.startVirtualThread(interrupting), PATIENCE);
    }
}
