package dev.weft.bench.results;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The headline runs of one kind on one cluster.
 *
 * @param name "before" for the runs of the baseline commit, and otherwise their precision
 * @param runs from the slowest to the fastest
 */
record Series(String name, List<RecordedRun> runs) {
    static final List<String> NAMES = List.of("before", "float32", "mixed");

    /** Returns the series of each cluster, starting with the smallest cluster. */
    static List<List<Series>> byCluster(List<RecordedRun> all, String baseline) {
        return all.stream()
                .filter(RecordedRun::isHeadline)
                .sorted(Comparator.<RecordedRun>comparingDouble(run -> run.number("workers"))
                        .thenComparingDouble(run -> run.number("peak_gigaflops")))
                .collect(Collectors.groupingBy(run -> run.text("machines"), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(cluster -> NAMES.stream()
                        .map(name -> of(name, cluster, baseline))
                        .filter(series -> !series.runs.isEmpty())
                        .toList())
                .toList();
    }

    private static Series of(String name, List<RecordedRun> cluster, String baseline) {
        return new Series(
                name,
                cluster.stream()
                        .filter(run -> name.equals(
                                run.text("commit").equals(baseline) ? NAMES.getFirst() : run.text("precision")))
                        .sorted(Comparator.comparingDouble(RecordedRun::samplesPerSecond))
                        .toList());
    }

    boolean isBaseline() {
        return name.equals(NAMES.getFirst());
    }

    /** Returns the run with the median rate. If the number of runs is even, that is the slower of the middle two. */
    RecordedRun median() {
        return runs.get((runs.size() - 1) / 2);
    }
}
