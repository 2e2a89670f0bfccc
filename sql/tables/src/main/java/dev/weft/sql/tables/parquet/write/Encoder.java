package dev.weft.sql.tables.parquet.write;

import io.trino.spi.Page;
import java.io.IOException;

/** Turns pages into the bytes of a Parquet file. */
interface Encoder {
    /**
     * The size of a row group. It is small because a lookup decodes a whole one, and a small node must hold several at
     * once.
     */
    long GROUP_BYTES = 16 << 20;

    int GROUP_ROWS = 131_072;

    long FILE_BYTES = 128 << 20;

    /**
     * The most column chunks in a file. The footer spends up to 4 KB on each column of each row group, however little
     * that holds, and every reader loads all of it. This also keeps a row's position within an {@code int}.
     */
    int FILE_CHUNKS = 8192;

    void write(Page page) throws IOException;

    /** Makes the next row begin a row group. */
    void endGroup() throws IOException;

    /** The size of the file so far, including the bytes that are still in memory. */
    long writtenBytes();

    long heapBytes();

    /** About how many row groups have been ended, times the columns in each. */
    long chunks();

    default boolean isFull() {
        return writtenBytes() >= FILE_BYTES || chunks() >= FILE_CHUNKS;
    }

    void finish() throws IOException;
}
