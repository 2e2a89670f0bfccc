package dev.weft.executor.flow;

import dev.weft.executor.memory.MemoryPool;
import java.lang.foreign.MemorySegment;

/**
 * A block in flight, encoded.
 *
 * @param frame counts the run's frames from 0
 * @param row the first row of the batch that it belongs to
 */
public record BlockMessage(long frame, int transfer, int row, MemoryPool.Block block, int length, int checksum) {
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
