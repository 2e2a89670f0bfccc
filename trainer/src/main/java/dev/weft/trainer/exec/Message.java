package dev.weft.trainer.exec;

import java.lang.foreign.MemorySegment;

/**
 * A block in flight, encoded.
 *
 * @param frame counts the run's frames from 0
 * @param row the first row of the batch that it belongs to
 */
record Message(long frame, int transfer, int row, Pool.Block block, int length, int checksum) {
    /** A sender never waits for its receiver, so messages can pile up. They are spilled only when all else has been. */
    void maySpill() {
        block.maySpill(() -> 0);
    }

    MemorySegment bytes() {
        return block.memory().asSlice(0, length);
    }
}
