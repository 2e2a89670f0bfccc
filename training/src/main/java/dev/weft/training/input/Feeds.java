package dev.weft.training.input;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Lease;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.source.StatementDrawings;
import dev.weft.training.source.TypeChange;
import dev.weft.training.version.TrainingRecipe;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * The way in which a node turns models' queries into batches. A {@link FeedException} is the user's to mend; any other
 * failure comes from the cluster, and the call may be repeated.
 */
public interface Feeds {
    /**
     * @param leftOut the rows that a holdout's condition has kept from the fit
     * @param scanCoreSeconds how long the source took to read, times the cores of the nodes that read it
     */
    record Fitted(Encoding encoding, RowCounts leftOut, double scanCoreSeconds) {}

    /**
     * Fixes a query at a pinned snapshot and the present time, and refuses one that is not repeatable. It runs on a
     * gateway.
     */
    FrozenQuery freeze(SourceQuery query, Snapshot snapshot);

    /**
     * Makes a query of attached tables fit to be recorded, by a transaction that the lease guards. It runs on a gateway.
     *
     * @param written the model's own query, which the frozen one may filter or transform
     */
    default FrozenQuery lasting(FrozenQuery source, SourceQuery written, Lease lease) {
        return source;
    }

    /**
     * Looks whether types have changed since a model's last job so that its rows mean something else. That takes two scans, if any has.
     *
     * @param today the model's own query, without its TRANSFORM
     */
    default Optional<TypeChange> typeChangeSince(TrainingRecipe last, FrozenQuery today) {
        return Optional.empty();
    }

    /**
     * Reads the source once and decides how its columns become numbers. It runs on a gateway.
     *
     * @param marked see {@link dev.weft.training.model.ModelDefinition#markedSource}
     * @param holdout the features are not fitted to the ids that this takes
     * @param drawn gets the stages of the sample, if it is fitted to one
     */
    Fitted fit(
            FrozenQuery source,
            Optional<SourceQuery> marked,
            EncodingOptions options,
            Optional<Holdout> holdout,
            StatementDrawings drawn);

    /** A fit that keeps nothing. */
    default Fitted fit(
            FrozenQuery source, Optional<SourceQuery> marked, EncodingOptions options, Optional<Holdout> holdout) {
        try (var drawn = new StatementDrawings(0)) {
            return fit(source, marked, options, holdout, drawn);
        }
    }

    /** Scans the source for the number of rows that one pass of training reads. It runs on a gateway. */
    long countRows(FeedSpec spec, StatementDrawings drawn);

    /**
     * Does the same by the pass that a job would make first, and leaves its spool and its held-out rows in the drawings.
     *
     * @param iterations how many the job will have, for a number of rows
     */
    default long countAndDraw(FeedSpec spec, long first, LongUnaryOperator iterations, StatementDrawings drawn) {
        return countRows(spec, drawn);
    }

    /**
     * Predicts, without a scan, the input of runs that read so many examples. It runs on a gateway.
     *
     * @param scanCoreSeconds as it was when the encoding was {@linkplain #fit fitted}, or 0 if that is not known
     */
    LongFunction<SamplingForecast> forecast(FeedSpec spec, double scanCoreSeconds, int nodes, int cores);

    /** How the first scan for some iterations would read the source. */
    default SourceWay wayOf(FeedSpec spec, long first, long iterations, int nodes) {
        return SourceWay.WHOLE;
    }

    /** Opens a job's feed, on the gateway that drives the job. The feed does no work until it is asked for a spool. */
    Feed open(FeedSpec spec, Drawings drawings);

    /** Makes a reader of batches, on any node. */
    BatchReader reader();
}
