package dev.weft.sql.trino.preempt;

import java.util.concurrent.CancellationException;

/** A thread of {@link TurnRunner}. Expressions reach their turn through it, at the cost of a few loads. */
public final class TurnThread extends Thread {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
    private static final String GENERATED_CLASSES = "io.trino.$gen.";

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
        if (thread instanceof TurnThread turn ? turn.pauseIfDue() : thread.isInterrupted()) {
            throw new CancellationException("The query has ended");
        }
    }

    /**
     * The loop of a SQL routine need not call any function, but Trino has it ask this every thousand rounds. Other callers
     * are not paused, since they may hold a lock.
     */
    @Override
    public boolean isInterrupted() {
        boolean inLoop = throttle != null
                && Thread.currentThread() == this
                && STACK.getCallerClass().getName().startsWith(GENERATED_CLASSES);
        return inLoop ? pauseIfDue() : super.isInterrupted();
    }

    /** Returns whether the thread has been interrupted. */
    private boolean pauseIfDue() {
        if (throttle instanceof Runnable pause) {
            pause.run();
        }
        return super.isInterrupted();
    }
}
