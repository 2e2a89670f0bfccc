package dev.weft.store.transfer;

import static dev.weft.store.transfer.FileCalls.PIECE_BYTES;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** A few buffers for reads that may be overtaken, and so cannot be given the caller's memory. */
final class PieceBuffers {
    private final Queue<ByteBuffer> spare = new ArrayBlockingQueue<>(4);

    ByteBuffer borrow(int length) {
        ByteBuffer buffer = spare.poll();
        if (buffer == null) {
            buffer = ByteBuffer.allocate(length > PIECE_BYTES / 4 ? PIECE_BYTES : length);
        }
        return buffer.clear().limit(length);
    }

    void giveBack(ByteBuffer buffer) {
        if (buffer.capacity() == PIECE_BYTES) {
            spare.offer(buffer);
        }
    }
}
