package dev.weft.training.source;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RareClasses;
import java.util.List;
import java.util.Optional;

/**
 * Everything that the batches depend on, and what else is drawn with them.
 *
 * @param source without the rows that a holdout's condition picks
 * @param marked the source with those rows, and with a column that marks them
 * @param skippedShareMax the least share of skipped rows that the counts must show, if the user has set one
 * @param inPortions whether a heavy row is dealt as several lighter ones. That suits only a program whose loss is a weighted mean
 */
public record FeedSpec(
        FrozenQuery source,
        Encoding encoding,
        long seed,
        int batchSize,
        Optional<SourceQuery> marked,
        Optional<HeldOutSample> heldOut,
        boolean inPortions,
        Thinning thinning,
        Optional<Double> skippedShareMax) {
    public FeedSpec(FrozenQuery source, Encoding encoding, long seed, int batchSize) {
        this(
                source,
                encoding,
                seed,
                batchSize,
                Optional.empty(),
                Optional.empty(),
                encoding.sampleWeight().isPresent(),
                Thinning.NONE,
                Optional.empty());
    }

    /** See {@link RareClasses#boosts}. They reach the program among the log chances, so only one that reads those has any. */
    public List<Double> boosts() {
        return inPortions
                        && thinning.chances().automatic()
                        && encoding.target().orElse(null) instanceof PredictionTarget.Classes classes
                ? RareClasses.boosts(classes)
                : List.of();
    }

    /** See {@link Encoding#drawnByContent}. */
    public FeedSpec drawnByContent() {
        return new FeedSpec(
                source,
                encoding.drawnByContent(),
                seed,
                batchSize,
                marked,
                heldOut,
                inPortions,
                thinning,
                skippedShareMax);
    }

    /** The same order for models that start from nothing, in batches of one row. */
    public FeedSpec rowByRow() {
        return new FeedSpec(
                source,
                encoding,
                seed,
                1,
                marked,
                heldOut,
                inPortions,
                new Thinning(thinning.chances(), 0, Optional.empty()),
                skippedShareMax);
    }
}
