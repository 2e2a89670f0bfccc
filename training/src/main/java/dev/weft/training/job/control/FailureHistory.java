package dev.weft.training.job.control;

import java.util.ArrayDeque;
import java.util.Deque;

/** When a job's latest attempts broke down, and so how soon the next one may. Times are in milliseconds. */
final class FailureHistory {
    private static final int REMEMBERED = 4;

    /** The job's start, until it is forgotten, and then each failure. */
    private final Deque<Long> moments = new ArrayDeque<>();

    void begin(long now) {
        if (moments.isEmpty()) {
            moments.add(now);
        }
    }

    void record(long now) {
        moments.add(now);
        if (moments.size() > REMEMBERED + 1) {
            moments.removeFirst();
        }
    }

    /** The mean time between failures. It is infinite until the first, and grows again for as long as no other comes. */
    double meanMillisBetween(long now) {
        return moments.size() < 2 ? Double.POSITIVE_INFINITY : (now - moments.getFirst()) / (moments.size() - 1.0);
    }
}
