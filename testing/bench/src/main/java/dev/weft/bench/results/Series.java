package dev.weft.bench.results;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The headline runs of one kind on one cluster.
 *
 * @param name "before" for the runs of the baseline commit, and otherwise their precision
 * @param runs from the slowest to the fastest
 */
record Series(String name, List<RecordedRun> runs) {
    static final List<String> NAMES = List.of("before", "float32", "mixed");

    /** Returns the series of each cluster, starting with the smallest cluster. The runs must be oldest first. */
    static List<List<Series>> byCluster(List<RecordedRun> all, String baseline) {
        return all.stream()
                .filter(RecordedRun::isHeadline)
                .collect(Collectors.groupingBy(RecordedRun::cluster))
                .values()
                .stream()
                .map(cluster -> latestComparison(cluster, baseline))
                .filter(cluster -> !cluster.isEmpty())
                .sorted(Comparator.<List<RecordedRun>>comparingDouble(
                                cluster -> cluster.getFirst().number("workers"))
                        .thenComparingDouble(cluster -> cluster.getFirst().number("peak_gigaflops")))
                .map(cluster -> NAMES.stream()
                        .map(name -> of(name, cluster, baseline))
                        .filter(series -> !series.runs.isEmpty())
                        .toList())
                .toList();
    }

    /** Keeps the runs of the commit that ran last, and the baseline's runs on the very same machines. */
    private static List<RecordedRun> latestComparison(List<RecordedRun> cluster, String baseline) {
        String latest = cluster.reversed().stream()
                .map(run -> run.text("commit"))
                .filter(commit -> !commit.equals(baseline))
                .findFirst()
                .orElse("");
        List<String> machines = cluster.stream()
                .filter(run -> run.text("commit").equals(latest))
                .map(run -> run.text("machines"))
                .toList();
        return cluster.stream()
                .filter(run -> machines.contains(run.text("machines")))
                .filter(run -> List.of(latest, baseline).contains(run.text("commit")))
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

    /** Returns how many times as fast a run was as this series' median run on the same machines, if it has any there. */
    Optional<Double> ratioOf(RecordedRun other) {
        List<RecordedRun> there = runs.stream()
                .filter(run -> run.text("machines").equals(other.text("machines")))
                .toList();
        return there.isEmpty()
                ? Optional.empty()
                : Optional.of(other.samplesPerSecond()
                        / new Series(name, there).median().samplesPerSecond());
    }

    /** Returns the run with the median rate. If the number of runs is even, that is the slower of the middle two. */
    RecordedRun median() {
        return runs.get((runs.size() - 1) / 2);
    }
}
