package dev.weft.trainer.feed.scan;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.trainer.feed.Source;
import dev.weft.trainer.feed.SourceQuery;
import dev.weft.trainer.feed.encoding.Column;
import dev.weft.trainer.feed.encoding.fit.Roles;
import java.util.List;
import java.util.Map;

/** What the feed needs from a gateway's SQL engine. It has no way to write. */
public interface Database {
    Source freeze(SourceQuery query, Snapshot snapshot);

    List<Column> columns(Source source);

    /** The rows of the stored tables that a source reads, which are known without reading them. */
    long storedRows(Source source);

    /**
     * Runs the source's query, and hands every row to the {@link Scanner} of some node.
     *
     * @return how many rows each node was handed, by its id
     */
    Map<String, Long> scan(Source source, Scan scan);

    /** The most frequent values of a category, or terms of a bag, among labelled rows. Ties go to the smaller. */
    Map<String, Long> commonValues(Source source, Roles roles, Column column, int limit);
}
