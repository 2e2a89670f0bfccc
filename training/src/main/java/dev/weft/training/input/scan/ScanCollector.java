package dev.weft.training.input.scan;

import dev.weft.training.encoding.SourceColumn;
import java.util.List;

/** One node's share of a scan. Several lanes may fill it at once. */
interface ScanCollector extends AutoCloseable {
    ScanLane open(List<SourceColumn> columns);

    /** The findings of all finished lanes, as JSON. */
    byte[] report();

    @Override
    default void close() {}
}
