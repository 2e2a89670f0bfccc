package dev.weft.planner.layout;

import dev.weft.tensor.Wire;

/**
 * What a cluster's links cost. Processor time is the sum over both ends.
 *
 * @param secondsPerByte processor time to send and receive a byte
 * @param secondsPerMessage processor time for a message of no size
 * @param latencySeconds from one busy node to another
 */
public record Costs(double secondsPerByte, double secondsPerMessage, double latencySeconds) {
    /** Processes on one machine. */
    public static final Costs LOOPBACK = new Costs(0.35e-9, 40e-6, 0.5e-3);

    /** Small virtual machines on a tunnelled network, where a byte costs 1,100 floating-point operations. */
    public static final Costs NETWORK = new Costs(5.7e-9, 150e-6, 2e-3);

    /** Squeezing a message pays only when its bytes cost more than the squeezing. */
    public Wire.Effort wireEffort() {
        if (secondsPerByte > 1.5e-9) {
            return Wire.Effort.TIGHT;
        }
        return secondsPerByte > 0.2e-9 ? Wire.Effort.SPARSE : Wire.Effort.PLAIN;
    }
}
