package dev.weft.bench;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How much longer a job takes for each commit. Two jobs cannot show that, since a machine's speed drifts by far more. So
 * within one job, the iterations that follow a commit are compared with as many before them and after them.
 *
 * @param error the standard error of {@code seconds}
 */
record CommitCost(double seconds, double error, int commits) {
    private static final int COMMITS_MIN = 5;

    /**
     * Measures the cost, or returns nothing if the job was too short. Saving must be over within half of the iterations
     * between two commits.
     *
     * @param iterations the seconds that each took, from iteration 1
     */
    static Optional<CommitCost> of(double[] iterations, int commitEvery) {
        int half = commitEvery / 2;
        // The first commit is left out, as its code is not yet compiled.
        double[] costs = IntStream.iterate(
                        2 * commitEvery,
                        at -> half > 0 && at + commitEvery <= iterations.length,
                        at -> at + commitEvery)
                .mapToDouble(at -> sum(iterations, at, half)
                        - (sum(iterations, at - half, half) + sum(iterations, at + half, half)) / 2)
                .toArray();
        if (costs.length < COMMITS_MIN) {
            return Optional.empty();
        }
        double mean = Arrays.stream(costs).average().orElseThrow();
        double squares =
                Arrays.stream(costs).map(cost -> (cost - mean) * (cost - mean)).sum();
        return Optional.of(new CommitCost(mean, Math.sqrt(squares / (costs.length - 1) / costs.length), costs.length));
    }

    private static double sum(double[] values, int from, int count) {
        return Arrays.stream(values, from, from + count).sum();
    }
}
