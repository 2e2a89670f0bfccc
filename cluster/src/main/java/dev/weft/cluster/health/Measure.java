package dev.weft.cluster.health;

import com.google.common.math.DoubleMath;
import java.util.Locale;

/** Something that is timed in the same way on every node, so that the nodes can be compared. */
public enum Measure {
    /** A small read that passes the system's cache by. */
    READ(Ailment.SLOW_READS, 20, 8, 0, "ms"),
    /** A small write and its sync. */
    SYNC(Ailment.SLOW_SYNCS, 50, 8, 0, "ms"),
    /** A megabyte over the link, in its slower direction. */
    TRANSFER(Ailment.SLOW_LINK, 5, 6, 1_250, "ms for a megabyte"),
    /** How much of each recent second the node's heartbeats were overdue. The judge measures this itself. */
    SILENCE(Ailment.PAUSES, 250, 4, 0, "ms of each second");

    private static final long PROOF_MILLIS = 8_000;
    private static final double FEW_NODES = 16;

    private final Ailment ailment;
    private final double harmlessMillis;
    private final double timesThePeers;
    private final long proofMillisPerDoubling;
    private final String unit;

    Measure(Ailment ailment, double harmlessMillis, double timesThePeers, long proofMillisPerDoubling, String unit) {
        this.ailment = ailment;
        this.harmlessMillis = harmlessMillis;
        this.timesThePeers = timesThePeers;
        this.proofMillisPerDoubling = proofMillisPerDoubling;
        this.unit = unit;
    }

    /** Whether a time is too short to matter, however fast the peers are. */
    public boolean isHarmless(double millis) {
        return millis <= harmlessMillis;
    }

    boolean standsOut(double millis, double peersMillis) {
        return !isHarmless(millis) && millis > timesThePeers * peersMillis;
    }

    /**
     * How long a node must stand out without a break. One that is merely busy is fast now and then. Healthy links have bad spells,
     * and the longest of those grows with the logarithm of their number.
     */
    long proofMillis(int nodes) {
        double doublings = DoubleMath.log2(Math.max(1, nodes / FEW_NODES));
        return PROOF_MILLIS + (long) (doublings * proofMillisPerDoubling);
    }

    Ailment ailment() {
        return ailment;
    }

    String compare(double millis, double peersMillis) {
        return String.format(Locale.ROOT, "%.0f %s, against %.1f on other nodes", millis, unit, peersMillis);
    }
}
