package dev.weft.executor.flow;

/** Adds up the time that a changing number of threads spend in some state. One thread at a time may change the number. */
final class ThreadTime {
    private int threads;
    private long since;
    private volatile long nanos;

    void setThreads(int count) {
        if (count != threads) {
            long now = System.nanoTime();
            nanos += threads * (now - since);
            threads = count;
            since = now;
        }
    }

    /** The total time, up to the last change in the number of threads. */
    long nanos() {
        return nanos;
    }
}
