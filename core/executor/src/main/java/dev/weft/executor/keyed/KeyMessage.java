package dev.weft.executor.keyed;

import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A message between the node that has some examples and the owner of some of their keys. Its bytes are a header of
 * integers, then the keys unless it is an answer, then a row of floats for each key unless it is a request.
 *
 * @param table its position among the program's keyed tables
 * @param port which of the step's lookups in that table, or which operand of its update
 * @param examples the rows of the batch that it speaks for
 * @param block in the run's pool. It must be pinned while the keys or the rows are used
 */
record KeyMessage(
        Kind kind, int table, int port, int sender, Span examples, int count, int width, MemoryPool.Block block) {

    private static final int HEADER_BYTES = 8 * Integer.BYTES;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** The order is part of the format. */
    enum Kind {
        REQUEST,
        ANSWER,
        OPERAND
    }

    static KeyMessage allocate(
            MemoryPool pool, Kind kind, int table, int port, int sender, Span examples, int count, int width) {
        long bytes = bytes(kind, count, width);
        MemoryPool.Block block = pool.patiently(() -> pool.allocate(bytes));
        int[] header = {kind.ordinal(), table, port, sender, examples.from(), examples.to(), count, width};
        MemorySegment.copy(header, 0, block.memory(), INT, 0, header.length);
        return new KeyMessage(kind, table, port, sender, examples, count, width, block);
    }

    static KeyMessage of(BlockMessage message, MemoryPool pool) {
        try (var _ = PinnedBlocks.of(message.block(), pool)) {
            int[] header = message.bytes().asSlice(0, HEADER_BYTES).toArray(INT);
            KeyMessage read = new KeyMessage(
                    Kind.values()[header[0]],
                    header[1],
                    header[2],
                    header[3],
                    new Span(header[4], header[5]),
                    header[6],
                    header[7],
                    message.block());
            if (read.length() != message.length()) {
                throw new IllegalArgumentException("A message about keys has the wrong length");
            }
            return read;
        }
    }

    int length() {
        return BlockMessage.checkedLength(bytes(kind, count, width));
    }

    long[] keys() {
        return block.memory().asSlice(HEADER_BYTES, (long) count * Long.BYTES).toArray(LONG);
    }

    void putKeys(int position, long[] keys, Span among) {
        MemorySegment.copy(
                keys, among.from(), block.memory(), LONG, HEADER_BYTES + (long) position * Long.BYTES, among.length());
    }

    Matrix rows() {
        return new Matrix(block.memory().asSlice(bytes(kind, count, 0)), count, width, width);
    }

    private static long bytes(Kind kind, int count, int width) {
        return HEADER_BYTES + count * ((kind == Kind.ANSWER ? 0 : Long.BYTES) + (long) width * Float.BYTES);
    }
}
