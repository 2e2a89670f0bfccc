package dev.weft.sql.trino.preempt;

import java.util.concurrent.CancellationException;

/** A thread of {@link TurnRunner}. Expressions reach their turn through it, at the cost of a few loads. */
public final class TurnThread extends Thread {
    /** Set while the thread's turn has overrun. */
    volatile Runnable throttle;

    TurnThread(Runnable work) {
        super(work, "turn");
        setDaemon(true);
    }

    /**
     * Called before each function that can take long. Trino interrupts the threads that plan and run a query when the query
     * ends, but its compiled expressions never look.
     */
    public static void checkpoint() {
        Thread thread = Thread.currentThread();
        if (thread.isInterrupted()) {
            throw new CancellationException("The query has ended");
        }
        if (thread instanceof TurnThread turn && turn.throttle instanceof Runnable throttle) {
            throttle.run();
        }
    }
}
