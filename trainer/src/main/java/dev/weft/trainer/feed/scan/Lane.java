package dev.weft.trainer.feed.scan;

import dev.weft.trainer.feed.encoding.Rows;

/** One thread's way into a scan. */
public interface Lane {
    void add(Rows rows);

    /** Not called if the query fails. */
    default void finish() {}
}
