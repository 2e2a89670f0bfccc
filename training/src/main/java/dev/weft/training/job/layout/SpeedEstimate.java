package dev.weft.training.job.layout;

import dev.weft.executor.WorkCounters;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;

/** One node's speed of late: the work that it got done, as the cost model prices it, over the time that it needed. */
final class SpeedEstimate {
    private static final int READINGS_MAX = 400;
    private static final double READING_SECONDS_MIN = 0.5;

    /**
     * The cost model's prices for a node's share, in the floating-point operations of one core.
     *
     * @param perFlop of its products, with all the packing and element-wise work that goes with them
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

    /** The speed over as many of those readings as there are. */
    OptionalDouble flopsUpTo(double seconds, double work) {
        return flops(latest(seconds, work));
    }

    /**
     * The speed that a sum of readings shows. Links also work while a node waits, and if it never had to wait, that
     * time would no longer be free.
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
