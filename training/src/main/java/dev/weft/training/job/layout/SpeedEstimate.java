package dev.weft.training.job.layout;

import dev.weft.executor.WorkCounters;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;

/** Estimates one node's recent speed: the work that it did, as the cost model prices it, divided by the time that it was busy. */
final class SpeedEstimate {
    private static final int READINGS_MAX = 400;
    private static final double READING_SECONDS_MIN = 0.5;

    /**
     * The cost model's prices for a node's share, in the floating-point operations of one core.
     *
     * @param perFlop the price of one operation of its products, including the packing and element-wise work that go with them
     */
    record Prices(double perFlop, double perByte, double perIteration) {}

    private record Reading(double elapsedSeconds, double busySeconds, double work, double linkWork) {}

    /** The latest readings, newest first. */
    private final Deque<Reading> readings = new ArrayDeque<>();

    private WorkCounters last = WorkCounters.NONE;

    void add(WorkCounters total, Prices prices) {
        WorkCounters lately = total.since(last);
        if (lately.elapsedSeconds() < READING_SECONDS_MIN) {
            return;
        }
        boolean started = last.flops() > 0;
        last = total;
        if (started) {
            double linkWork = lately.bytesMoved() * prices.perByte;
            readings.addFirst(new Reading(
                    lately.elapsedSeconds(),
                    lately.busySeconds(),
                    lately.flops() * prices.perFlop + linkWork,
                    linkWork));
        }
        if (readings.size() > READINGS_MAX) {
            readings.removeLast();
        }
    }

    /** The speed over the latest readings that cover both this much time and this much work, if there are enough. */
    OptionalDouble flops(double seconds, double work) {
        Reading sum = latest(seconds, work);
        return sum.elapsedSeconds >= seconds && sum.work >= work ? flops(sum) : OptionalDouble.empty();
    }

    /** Works like {@link #flops(double, double)}, but makes do with fewer readings if there are not enough. */
    OptionalDouble flopsUpTo(double seconds, double work) {
        return flops(latest(seconds, work));
    }

    /**
     * Returns the speed that a sum of readings shows. Sending and receiving also go on while the compute threads are idle, so that part of the
     * links' work was not done in the busy time, and is left out.
     */
    private static OptionalDouble flops(Reading sum) {
        if (sum.work <= 0 || sum.busySeconds <= 0) {
            return OptionalDouble.empty();
        }
        double idle = Math.max(0, 1 - sum.busySeconds / sum.elapsedSeconds);
        return OptionalDouble.of((sum.work - idle * sum.linkWork) / sum.busySeconds);
    }

    private Reading latest(double seconds, double work) {
        Reading sum = new Reading(0, 0, 0, 0);
        for (Reading reading : readings) {
            if (sum.elapsedSeconds >= seconds && sum.work >= work) {
                break;
            }
            sum = new Reading(
                    sum.elapsedSeconds + reading.elapsedSeconds,
                    sum.busySeconds + reading.busySeconds,
                    sum.work + reading.work,
                    sum.linkWork + reading.linkWork);
        }
        return sum;
    }
}
