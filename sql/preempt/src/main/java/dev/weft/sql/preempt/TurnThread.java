package dev.weft.sql.preempt;

/** A thread of {@link TurnRunner}. A {@link Checkpoint} reaches the turn through it, at the cost of a few loads. */
final class TurnThread extends Thread {
    /** Set when the thread's turn has overrun and its slice is used up. */
    volatile Runnable pause;

    /** Who is to take the turn over if it goes on for long, or null. */
    TurnRunner.Succession succession;

    int rounds;

    TurnThread(Runnable work, String name) {
        super(work, name);
        setDaemon(true);
    }
}
