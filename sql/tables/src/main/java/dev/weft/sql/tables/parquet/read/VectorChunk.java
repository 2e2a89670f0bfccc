package dev.weft.sql.tables.parquet.read;

import io.trino.spi.block.Block;

/** One row group's part of an {@code ARRAY(REAL)} column. Rows are numbered within the file. */
sealed interface VectorChunk extends AutoCloseable permits IndexedChunk, SequentialChunk {
    record Decoded(long firstRow, Block rows) {
        long endRow() {
            return firstRow + rows.getPositionCount();
        }

        boolean holds(long row) {
            return firstRow <= row && row < endRow();
        }
    }

    /** Says that no earlier row will be asked for again. */
    default void skipTo(long row) {}

    Decoded pageOf(long row);

    @Override
    default void close() {}
}
