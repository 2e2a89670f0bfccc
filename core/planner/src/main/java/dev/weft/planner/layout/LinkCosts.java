package dev.weft.planner.layout;

import dev.weft.tensor.wire.MatrixCodec;

/**
 * What a cluster's links cost. Sending and receiving take processor time, which is given as the float32 arithmetic that both
 * ends together could have done instead. So a node that is half as fast also sends half as fast.
 *
 * @param latencySeconds from one busy node to another
 */
public record LinkCosts(double flopsPerByte, double flopsPerMessage, double latencySeconds) {
    /** The costs for processes on one machine, until a run has measured better. */
    public static final LinkCosts LOOPBACK = new LinkCosts(50, 6e6, 0.5e-3);

    /**
     * The costs for separate machines, until a run has measured better. They are those of small virtual ones on a
     * tunnelled network.
     */
    public static final LinkCosts NETWORK = new LinkCosts(1750, 80e6, 1.8e-3);

    public LinkCosts times(double factor) {
        return new LinkCosts(flopsPerByte * factor, flopsPerMessage * factor, latencySeconds);
    }

    /** Whether a byte costs as much as it does between virtual machines on a tunnelled network, within a factor of a few. */
    public boolean areDear() {
        return flopsPerByte > 300;
    }

    /** How hard to compress messages. That pays only when the bytes cost more than the compressing. */
    public MatrixCodec.Effort wireEffort() {
        if (areDear()) {
            return MatrixCodec.Effort.TIGHT;
        }
        if (flopsPerByte > 100) {
            return MatrixCodec.Effort.CODED_SUMS;
        }
        return flopsPerByte > 25 ? MatrixCodec.Effort.SPARSE : MatrixCodec.Effort.PLAIN;
    }
}
