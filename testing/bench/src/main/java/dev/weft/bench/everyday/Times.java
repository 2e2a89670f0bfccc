package dev.weft.bench.everyday;

import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * What each round took.
 *
 * @param processorSeconds empty if it was not measured
 */
record Times(List<Double> seconds, List<Double> processorSeconds) {
    static double secondsOf(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return (System.nanoTime() - start) / 1e9;
    }

    static double quantile(List<Double> values, double share) {
        return values.stream().sorted().toList().get((int) (values.size() * share));
    }

    /** The median, and the range. */
    static String spread(List<Double> values, String unit) {
        return String.format(
                Locale.ROOT,
                "%.2f %s (%.2f to %.2f)",
                quantile(values, 0.5),
                unit,
                Collections.min(values),
                Collections.max(values));
    }

    double median() {
        return quantile(seconds, 0.5);
    }

    @Override
    public String toString() {
        String wall = spread(seconds, "s");
        return processorSeconds.isEmpty()
                ? wall
                : String.format(Locale.ROOT, "%s, processors %.1f s", wall, quantile(processorSeconds, 0.5));
    }
}
