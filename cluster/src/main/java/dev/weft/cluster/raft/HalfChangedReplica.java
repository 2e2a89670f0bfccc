package dev.weft.cluster.raft;

/** What to do when memory runs out in the midst of a change to a replica, which nothing in this process can then trust. */
final class HalfChangedReplica {
    private HalfChangedReplica() {}

    /** Treats the error as uncaught, which ends a node, although Ratis or the caller of a handler would catch it. */
    static OutOfMemoryError endTheNode(OutOfMemoryError error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
        return error;
    }
}
