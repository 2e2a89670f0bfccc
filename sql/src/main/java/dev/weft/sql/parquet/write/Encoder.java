package dev.weft.sql.parquet.write;

import io.trino.spi.Page;
import java.io.IOException;

/** Turns pages into the bytes of a Parquet file. */
interface Encoder {
    /** A lookup decodes a whole row group, and a small node must hold several at once. */
    long GROUP_BYTES = 16 << 20;

    int GROUP_ROWS = 131_072;

    void write(Page page) throws IOException;

    /** Including those that are still in memory. */
    long writtenBytes();

    long heapBytes();

    void finish() throws IOException;
}
