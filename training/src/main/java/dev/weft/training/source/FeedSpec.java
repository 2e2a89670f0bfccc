package dev.weft.training.source;

import dev.weft.training.encoding.Encoding;
import java.util.Optional;

/**
 * Everything that the batches depend on.
 *
 * @param leftOut the rows that a holdout's condition keeps out of the source. They are in no batch, and are only counted
 */
public record FeedSpec(FrozenQuery source, Encoding encoding, long seed, int batchSize, Optional<FrozenQuery> leftOut) {
    public FeedSpec(FrozenQuery source, Encoding encoding, long seed, int batchSize) {
        this(source, encoding, seed, batchSize, Optional.empty());
    }
}
