package dev.weft.bench.analysts;

import java.util.Optional;

/**
 * What became of one question. Times run from when it was due.
 *
 * @param dueNanos by {@link System#nanoTime}
 * @param seconds until the last row, on whichever attempt; infinite if none succeeded
 */
public record Outcome(Question question, long dueNanos, double seconds, Verdict verdict, Optional<Failure> failure) {
    public enum Verdict {
        RIGHT,
        WRONG,
        UNCHECKED,
        UNANSWERED
    }

    public enum Advice {
        SAID_TO_RETRY,
        LOST_THE_GATEWAY,
        DID_NOT_SAY_TO_RETRY
    }

    /** The failure of the first attempt. */
    public record Failure(String message, Advice advice, double seconds) {}

    public double latency() {
        return failure.isPresent() ? Double.POSITIVE_INFINITY : seconds;
    }
}
