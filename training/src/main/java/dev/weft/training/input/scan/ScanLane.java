package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowPage;

/** One thread's way into a scan. */
public interface ScanLane {
    void add(RowPage rowPage);

    /** Not called if the query fails. */
    default void finish() {}
}
