package dev.weft.sql.models.statement;

import dev.weft.planner.explain.Explanation;
import dev.weft.training.input.SamplingForecast;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * What a whole {@code TRAIN} statement is expected to do, and how long it should take on a cluster that does nothing else.
 *
 * @param startSeconds until the first iteration begins, and after the last has ended
 */
record RunForecast(
        long iterations, int batchSize, double iterationSeconds, SamplingForecast sampling, double startSeconds) {
    /** The fixed cost of a job: recording it, starting the nodes, and the last commit's round trips. */
    private static final double SECONDS_PER_JOB = 0.35;

    /** How fast a node makes, loads or saves its share of the state. */
    private static final double STATE_BYTES_PER_SECOND = 150e6;

    /** The factor by which commits lengthen a job. */
    private static final double COMMITS = 1.03;

    /** @param sampling predicts the input of a run of so many examples */
    static RunForecast ofIterations(
            long iterations, Explanation plan, double planningSeconds, LongFunction<SamplingForecast> sampling) {
        int batchSize = plan.workload().batchRows();
        SamplingForecast input = sampling.apply(Math.min(iterations, Long.MAX_VALUE / 4 / batchSize) * batchSize);
        double state =
                (double) plan.workload().stateBytes() / plan.plan().layout().nodesPerReplica() / STATE_BYTES_PER_SECOND;
        // The source is sampled while the job is planned and its state is loaded.
        double start = SECONDS_PER_JOB + Math.max(input.firstSeconds(), planningSeconds + state) + state;
        return new RunForecast(iterations, batchSize, COMMITS * plan.expectedSeconds(), input, start);
    }

    static RunForecast ofTime(
            Duration time, Explanation plan, double planningSeconds, LongFunction<SamplingForecast> sampling) {
        double seconds = time.toMillis() / 1e3;
        RunForecast atMost =
                ofIterations((long) Math.ceil(seconds / plan.expectedSeconds()), plan, planningSeconds, sampling);
        double training = seconds - atMost.startSeconds - atMost.sampling.laterSeconds();
        return ofIterations(Math.max(1, (long) (training / atMost.iterationSeconds)), plan, planningSeconds, sampling);
    }

    double seconds() {
        return iterations == 0 ? 0 : startSeconds + iterations * iterationSeconds + sampling.laterSeconds();
    }

    double passes() {
        return (double) iterations * batchSize / sampling.sourceRows();
    }

    /** @param seesSource whether the reader may know how large the source is */
    Map<String, Object> figures(boolean seesSource) {
        if (!seesSource) {
            return Map.of("expected_seconds", seconds());
        }
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("source_rows", sampling.sourceRows());
        figures.put("scans", sampling.scans());
        figures.put("spool_bytes", sampling.spoolBytes());
        figures.put("sampling_seconds", sampling.firstSeconds() + sampling.laterSeconds());
        figures.put("first_batch_seconds", sampling.firstSeconds());
        figures.put("expected_iterations", iterations);
        figures.put("passes", passes());
        figures.put("expected_seconds", seconds());
        return figures;
    }

    String text(boolean seesSource) {
        if (!seesSource) {
            return "In all: " + time(seconds()) + ", and the time for sampling the source\n";
        }
        return String.format(
                Locale.ROOT,
                """
                Sampling: %,d %s of about %,d rows, into a spool of at most %s; the first batch is ready after %.1f s
                In all: %,d iterations, which are %.3g passes over the source, in %s
                """,
                sampling.scans(),
                sampling.scans() == 1 ? "scan" : "scans",
                sampling.sourceRows(),
                Explanation.size(sampling.spoolBytes()),
                sampling.firstSeconds(),
                iterations,
                passes(),
                time(seconds()));
    }

    private static String time(double seconds) {
        long minutes = Math.round(seconds / 60);
        return seconds < 600
                ? String.format(Locale.ROOT, "%.1f s", seconds)
                : String.format(Locale.ROOT, "%d h %02d min", minutes / 60, minutes % 60);
    }
}
