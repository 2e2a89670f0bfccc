package dev.weft.training.source;

import dev.weft.training.encoding.Encoding;
import java.util.Optional;

/**
 * Everything that the batches depend on.
 *
 * @param leftOut the rows that a holdout's condition keeps out of the source. They are in no batch, and are only counted
 * @param inPortions whether a heavy row is dealt as several lighter ones. That suits only a program whose loss is a weighted mean
 */
public record FeedSpec(
        FrozenQuery source,
        Encoding encoding,
        long seed,
        int batchSize,
        Optional<FrozenQuery> leftOut,
        boolean inPortions) {
    public FeedSpec(FrozenQuery source, Encoding encoding, long seed, int batchSize) {
        this(
                source,
                encoding,
                seed,
                batchSize,
                Optional.empty(),
                encoding.sampleWeight().isPresent());
    }

    public FeedSpec inBatchesOf(int size) {
        return new FeedSpec(source, encoding, seed, size, leftOut, inPortions);
    }
}
