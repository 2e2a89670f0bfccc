package dev.weft.executor.flow;

import dev.weft.planner.task.Work;
import java.util.PriorityQueue;
import java.util.concurrent.locks.Condition;

/**
 * A series of frames that runs beside the iterations, and that no iteration waits for. It has a thread of its own for all that
 * reads from outside or reports there. The {@link ReadyQueue}'s lock guards it.
 */
public final class Aside {
    /** It takes the time that is left by so many iterations. It then goes first, so that a busy node cannot put it off for ever. */
    static final int ITERATIONS_YIELDED = 4;

    /** The iteration with whose operations its own compete. */
    final long due;

    final PriorityQueue<ReadyOperation> ownWork = new PriorityQueue<>();
    final Condition changed;

    /** How many operations of the present frame are not finished. */
    int operations;

    Aside(long due, Condition changed) {
        this.due = due;
        this.changed = changed;
    }

    static boolean isOwn(Work work) {
        return work instanceof Work.Import
                || work instanceof Work.Fetch
                || work instanceof Work.RequestVectors
                || work instanceof Work.LookUp
                || work instanceof Work.Predict;
    }
}
