package dev.weft.training.encoding;

import static dev.weft.tensor.SplitMix.STEP;
import static dev.weft.tensor.SplitMix.mix;

/** The hash by which rows are shuffled and sampled. Changing it changes every model's batches. */
public final class RowHashes {
    private RowHashes() {}

    public static long combine(long hash, long value) {
        return mix(mix(hash + STEP) ^ value);
    }
}
