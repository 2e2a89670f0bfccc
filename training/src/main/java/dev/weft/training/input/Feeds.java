package dev.weft.training.input;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;

/**
 * A node's entrance to the feed. A {@link FeedException} is the user's to mend; any other failure comes from the
 * cluster, and the call may be repeated.
 */
public interface Feeds {
    /** On a gateway: fixes a query at a pinned snapshot and the present time. Refuses what is not repeatable. */
    FrozenQuery freeze(SourceQuery query, Snapshot snapshot);

    /** On a gateway: reads the whole source once and decides how its columns become numbers. */
    Encoding fit(FrozenQuery source, EncodingOptions options);

    /** On the gateway that drives a job. Does no work until it is asked for a spool. */
    Feed open(FeedSpec spec);

    /** On any node that reads batches. */
    BatchReader reader();
}
