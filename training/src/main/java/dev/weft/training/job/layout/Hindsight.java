package dev.weft.training.job.layout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Tries a change on the iterations since the tiles last moved. Where the slow node is another one every few seconds, relieving the one that
 * is slowest on average gains next to nothing, and only such a replay shows that. See journal/turns-and-grids.md.
 *
 * @param busy for each iteration, how long each place's node was busy
 */
public record Hindsight(List<double[]> busy, double seconds) {
    /** Slowness that has lasted this long is likely to last as long again. */
    private static final double SECONDS_MIN = 16;

    private static final int ITERATIONS_MIN = 6;
    private static final double SECONDS_MAX = 4 * SECONDS_MIN;

    public static Hindsight of(List<IterationTime> times, int nodes) {
        long shiftedAt = times.stream()
                .filter(IterationTime::shifted)
                .mapToLong(IterationTime::iteration)
                .max()
                .orElse(-1);
        List<double[]> busy = new ArrayList<>();
        double seconds = 0;
        for (var entry : IterationSplit.byIteration(times)
                .tailMap(shiftedAt, false)
                .descendingMap()
                .entrySet()) {
            if (entry.getValue().size() == nodes && (seconds < SECONDS_MAX || busy.size() < ITERATIONS_MIN)) {
                IterationTime first = entry.getValue().stream()
                        .filter(time -> time.place() == 0)
                        .findFirst()
                        .orElseThrow();
                double[] byPlace = new double[nodes];
                entry.getValue().forEach(time -> byPlace[time.place()] = time.busy());
                busy.add(byPlace);
                seconds += first.seconds() * first.iterations();
            }
        }
        return new Hindsight(busy, seconds);
    }

    /** The same iterations, if a place's node had had nothing to do. */
    Hindsight without(int place) {
        List<double[]> others = busy.stream().map(double[]::clone).toList();
        others.forEach(byPlace -> byPlace[place] = 0);
        return new Hindsight(others, seconds);
    }

    /** The places, by how long their nodes were busy in all. */
    List<Integer> busiestFirst() {
        double[] sums = IntStream.range(0, busy.isEmpty() ? 0 : busy.getFirst().length)
                .mapToDouble(place ->
                        busy.stream().mapToDouble(byPlace -> byPlace[place]).sum())
                .toArray();
        return IntStream.range(0, sums.length)
                .boxed()
                .sorted(Comparator.comparingDouble(place -> -sums[place]))
                .toList();
    }

    private boolean isLongEnough() {
        return seconds >= SECONDS_MIN && busy.size() >= ITERATIONS_MIN;
    }

    /**
     * By what share the busiest node's time would have been shorter, in whichever half of the iterations had less of it.
     *
     * @param factors by which each place's time would have changed
     */
    double gain(IntToDoubleFunction factors) {
        int half = busy.size() / 2;
        return isLongEnough()
                ? Math.min(gain(busy.subList(0, half), factors), gain(busy.subList(half, busy.size()), factors))
                : 0;
    }

    private static double gain(List<double[]> iterations, IntToDoubleFunction factors) {
        return 1 - longest(iterations, factors) / longest(iterations, _ -> 1);
    }

    private static double longest(List<double[]> iterations, IntToDoubleFunction factors) {
        return iterations.stream()
                .mapToDouble(byPlace -> IntStream.range(0, byPlace.length)
                        .mapToDouble(place -> byPlace[place] * factors.applyAsDouble(place))
                        .max()
                        .orElseThrow())
                .sum();
    }
}
