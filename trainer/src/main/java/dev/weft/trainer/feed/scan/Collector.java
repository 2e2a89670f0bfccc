package dev.weft.trainer.feed.scan;

import dev.weft.trainer.feed.encoding.Column;
import java.util.List;

/** One node's share of a scan. Several lanes may fill it at once. */
interface Collector extends AutoCloseable {
    Lane open(List<Column> columns);

    /** The findings of all finished lanes, as JSON. */
    byte[] report();

    @Override
    default void close() {}
}
