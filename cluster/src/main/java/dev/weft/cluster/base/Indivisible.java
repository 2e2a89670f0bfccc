package dev.weft.cluster.base;

/**
 * Marks the changes to a node's catalog and to its files that must not be left half done. If memory runs out in the midst of
 * one, nothing in this process can trust what it knows of them, so the node ends, and its next process starts from the disk.
 *
 * <p>That holds on every thread, whoever would catch the error there. Anywhere else an {@link OutOfMemoryError} fails only the
 * step, the call or the statement that met it, so such a change must allocate nothing of a size that a client can choose.
 */
public final class Indivisible {
    /** What the thread's handler of uncaught errors is told, which ends a node. It is made while there is room. */
    public static final Error LEFT_HALF_DONE = new Error("Memory ran out in the midst of an indivisible change");

    public interface Change<E extends Exception> {
        void make() throws E;
    }

    private Indivisible() {}

    public static <E extends Exception> void make(Change<E> change) throws E {
        try {
            change.make();
        } catch (OutOfMemoryError e) {
            throw cutShortBy(e);
        }
    }

    /** For a change that catches the error itself. It returns the error, to be thrown in a process that is no node. */
    public static OutOfMemoryError cutShortBy(OutOfMemoryError error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, LEFT_HALF_DONE);
        return error;
    }
}
