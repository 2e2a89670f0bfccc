package dev.weft.sql.spi.table;

import dev.weft.cluster.base.Heap;
import io.trino.spi.Page;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import java.util.function.ToLongFunction;

/** Bounds the rows that go into files. A writer copies a row several times, and all its columns may repeat one large value. */
public final class RowSizes {
    public static final long ROW_BYTES_MAX = Heap.BYTES / 8;

    private RowSizes() {}

    public static void requireStorable(Page page) {
        if (sum(page, block -> block.getUnderlyingValueBlock().getSizeInBytes()) <= ROW_BYTES_MAX) {
            return;
        }
        for (int position = 0; position < page.getPositionCount(); position++) {
            if (bytesOfRow(page, position) > ROW_BYTES_MAX) {
                throw new TrinoException(
                        StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                        "A row exceeds the memory limit of a node, which can store rows of up to %d MB"
                                .formatted(ROW_BYTES_MAX >> 20));
            }
        }
    }

    private static long bytesOfRow(Page page, int position) {
        return sum(
                page,
                block -> block.getUnderlyingValueBlock()
                        .getRegionSizeInBytes(block.getUnderlyingValuePosition(position), 1));
    }

    private static long sum(Page page, ToLongFunction<Block> bytes) {
        long sum = 0;
        for (int channel = 0; channel < page.getChannelCount(); channel++) {
            sum += bytes.applyAsLong(page.getBlock(channel));
        }
        return sum;
    }
}
