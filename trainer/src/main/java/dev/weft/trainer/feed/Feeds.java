package dev.weft.trainer.feed;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.trainer.feed.encoding.Encoding;
import dev.weft.trainer.feed.encoding.EncodingOptions;

/**
 * A node's entrance to the feed. A {@link FeedException} is the user's to mend; any other failure comes from the
 * cluster, and the call may be repeated.
 */
public interface Feeds {
    /** On a gateway: fixes a query at a pinned snapshot and the present time. Refuses what is not repeatable. */
    Source freeze(SourceQuery query, Snapshot snapshot);

    /** On a gateway: reads the whole source once and decides how its columns become numbers. */
    Encoding fit(Source source, EncodingOptions options);

    /** On the gateway that drives a job. Does no work until it is asked for a spool. */
    Feed open(FeedSpec spec);

    /** On any node that reads batches. */
    BatchReader reader();
}
