package dev.weft.faults.workload;

import java.util.concurrent.ThreadLocalRandom;

/**
 * The model, the size of one round of training, and the size of the part of its source that only training reads.
 *
 * @param imports whether each round starts from a file of weights
 * @param variesLayout whether the rounds take turns among the layouts, and the run without faults multiplies by zeros too
 */
public record Shape(
        Design design,
        int batchSize,
        int target,
        int commitEvery,
        int bulkRows,
        boolean imports,
        boolean variesLayout) {
    /** A random version among those that a round commits. */
    long anyVersion() {
        return ThreadLocalRandom.current().nextLong(target / commitEvery + 1) * commitEvery;
    }
}
