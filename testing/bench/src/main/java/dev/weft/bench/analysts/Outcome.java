package dev.weft.bench.analysts;

import java.util.Optional;

/**
 * What became of one question. Times run from when it was due.
 *
 * @param seconds until the last row, on whichever attempt; infinite if none succeeded
 */
record Outcome(Question question, double seconds, Verdict verdict, Optional<Failure> failure) {
    enum Verdict {
        RIGHT,
        WRONG,
        UNCHECKED,
        UNANSWERED
    }

    enum Advice {
        SAID_TO_RETRY,
        LOST_THE_GATEWAY,
        DID_NOT_SAY_TO_RETRY
    }

    /** The failure of the first attempt. */
    record Failure(String message, Advice advice, double seconds) {}

    double latency() {
        return failure.isPresent() ? Double.POSITIVE_INFINITY : seconds;
    }
}
