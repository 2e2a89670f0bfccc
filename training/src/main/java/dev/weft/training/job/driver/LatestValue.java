package dev.weft.training.job.driver;

/** Holds only the latest of a series of values, so that a slow reader skips some instead of falling behind. */
final class LatestValue<T> {
    private T waiting;

    synchronized void put(T value) {
        waiting = value;
        notifyAll();
    }

    synchronized T take() throws InterruptedException {
        while (waiting == null) {
            wait();
        }
        T value = waiting;
        waiting = null;
        return value;
    }
}
