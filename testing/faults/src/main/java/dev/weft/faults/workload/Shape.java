package dev.weft.faults.workload;

import java.util.concurrent.ThreadLocalRandom;

/**
 * The size of the model, of one round of training, and of the part of its source that only training reads.
 *
 * @param embeds whether the model also learns a vector for each of some thousand keys
 */
public record Shape(int width, int batchSize, int target, int commitEvery, int bulkRows, boolean embeds) {
    /** A random version among those that a round commits. */
    long anyVersion() {
        return ThreadLocalRandom.current().nextLong(target / commitEvery + 1) * commitEvery;
    }
}
