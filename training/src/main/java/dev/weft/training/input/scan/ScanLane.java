package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowPage;

/** Takes the rows that one thread hands to a {@link ScanCollector}. */
public interface ScanLane {
    /** Is told the ids of all rows that reach a scan of a sample, whether or not they are in it. */
    default void countIds(long[] ids) {}

    void add(RowPage rowPage);

    /** Ends this thread's part of the scan. It is not called if the query fails. */
    default void finish() {}
}
