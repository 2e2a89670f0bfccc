package dev.weft.cluster.health;

import java.util.Optional;

/** How the suspicion that one node has one ailment stands. It is slow to convict, and slower to acquit after each relapse. */
final class Charge {
    static final long PROBATION_MILLIS = 15_000;

    private static final int DOUBLINGS_MAX = 5;
    private static final long FORGIVEN_AFTER_MILLIS = 10 * 60_000;

    private long suspectMillis;
    private long probationLeftMillis;
    private long acquittedMillis;
    private int convictions;
    private String particulars = "";

    /** The node has looked ill for so much longer. */
    void worsen(long millis, String seen) {
        if (isConvicted()) {
            probationLeftMillis = Math.min(probation(), probationLeftMillis + 2 * millis);
        } else {
            suspectMillis += millis;
            particulars = seen;
        }
    }

    /** The node has looked well for so much longer. */
    void improve(long millis) {
        suspectMillis = 0;
        if (isConvicted()) {
            probationLeftMillis -= millis;
        } else {
            acquittedMillis += millis;
            convictions = acquittedMillis > FORGIVEN_AFTER_MILLIS ? 0 : convictions;
        }
    }

    /** The node has looked ill for so much longer, but its own work explains that. */
    void excuse(long millis) {
        suspectMillis = Math.max(0, suspectMillis - millis);
    }

    /** Drops the charge, but remembers the convictions. */
    void dismiss() {
        suspectMillis = 0;
        probationLeftMillis = 0;
    }

    boolean hasStoodFor(long millis) {
        return suspectMillis >= millis;
    }

    void convict() {
        convictions++;
        suspectMillis = 0;
        acquittedMillis = 0;
        probationLeftMillis = probation();
    }

    boolean isConvicted() {
        return probationLeftMillis > 0;
    }

    /** What was seen when the node was convicted, if it is. */
    Optional<String> conviction() {
        return isConvicted() ? Optional.of(particulars) : Optional.empty();
    }

    private long probation() {
        return PROBATION_MILLIS << Math.min(convictions - 1, DOUBLINGS_MAX);
    }
}
