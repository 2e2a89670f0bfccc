package dev.weft.executor.flow;

import dev.weft.executor.CriticalPath;
import dev.weft.executor.memory.MemoryPool;
import java.lang.foreign.MemorySegment;

/**
 * A block in flight, encoded.
 *
 * @param frame counts the run's frames from 0
 * @param row the first row of the batch that it belongs to
 * @param path what led up to it, until it was encoded or last arrived
 */
public record BlockMessage(
        long frame,
        int transfer,
        int row,
        MemoryPool.Block block,
        int length,
        int checksum,
        long iteration,
        CriticalPath path) {
    /** The most that a buffer of the JDK can hold. */
    public static final int LENGTH_MAX = Integer.MAX_VALUE - 8;

    /** Refuses a message that its receiver would take for damage to the link, which a job would try to wait out. */
    public static int checkedLength(long bytes) {
        if (bytes > LENGTH_MAX) {
            throw new IllegalArgumentException(
                    "One message between two nodes would take %d MB, and may take 2 GB; use a smaller batch_size, micro_batch or embedding_size"
                            .formatted(bytes >> 20));
        }
        return (int) bytes;
    }

    /**
     * Lets the message be spilled, though only after everything else. A sender never waits for its receiver, so
     * messages can pile up.
     */
    public void maySpill() {
        block.maySpill(() -> 0);
    }

    public MemorySegment bytes() {
        return block.memory().asSlice(0, length);
    }
}
