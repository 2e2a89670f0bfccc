package dev.weft.bench.simulation;

import dev.weft.planner.layout.LinkCosts;
import java.util.random.RandomGenerator;

/**
 * The links between simulated nodes.
 *
 * @param byteNanos the processor time of a byte, at both ends together
 * @param messageMicros the same of a message
 * @param latencyMicros from one busy node to another, as the planner is told
 * @param gigabits that a node can send in a second, and receive
 * @param tunnelled whether a program on each machine's host carries the bytes. Its delay and rate then follow the machine's speed in its
 *     links, its delay scatters, and some of its cost comes in stalls
 */
record Network(double byteNanos, double messageMicros, double latencyMicros, double gigabits, boolean tunnelled) {
    enum Kind {
        /** As measured between virtual machines; see journal/pipeline-simulator.md. */
        TUNNELS,
        /** An ordinary network of 10 Gbit/s. These figures are estimates. */
        LAN;

        Network network() {
            return switch (this) {
                case TUNNELS -> new Network(11.7, 530, 1800, 1.6, true);
                case LAN -> new Network(1.5, 30, 200, 10, false);
            };
        }
    }

    /** The deviation of the logarithm of a tunnel's delay. */
    private static final double SCATTER = 0.8;

    private static final double STALL_SECONDS = 0.004;
    private static final double SHARE_IN_STALLS = 0.25;

    LinkCosts costs(double gigaflops) {
        return new LinkCosts(byteNanos * gigaflops, 1e3 * messageMicros * gigaflops, 1e-6 * latencyMicros);
    }

    /** One end's half of the processor time of a message. */
    double workSeconds(double bytes, double slowdown, RandomGenerator random) {
        double seconds = slowdown * (1e-9 * byteNanos * bytes + 1e-6 * messageMicros) / 2;
        if (!tunnelled) {
            return seconds;
        }
        boolean stalls = random.nextDouble() < SHARE_IN_STALLS * seconds / STALL_SECONDS;
        return (1 - SHARE_IN_STALLS) * seconds + (stalls ? STALL_SECONDS : 0);
    }

    /** How long a message occupies one end's cable. */
    double transitSeconds(double bytes, double slowdown) {
        return bytes * Byte.SIZE / (1e9 * gigabits) * (tunnelled ? slowdown : 1);
    }

    /** One end's half of a message's delay. */
    double delaySeconds(double slowdown, RandomGenerator random) {
        double half = 1e-6 * latencyMicros / 2;
        return tunnelled ? half * slowdown * Math.exp(SCATTER * (random.nextGaussian() - SCATTER / 2)) : half;
    }
}
