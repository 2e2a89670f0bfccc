package dev.weft.tensor;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Working memory of which each thread has its own. It grows on demand and is freed when the thread ends. */
final class Scratch {
    private final ThreadLocal<MemorySegment> memory = ThreadLocal.withInitial(() -> MemorySegment.NULL);

    /** At least this many dirty, aligned bytes, valid until the thread's next call. */
    MemorySegment take(long bytes) {
        MemorySegment segment = memory.get();
        if (segment.byteSize() < bytes) {
            segment = Arena.ofAuto().allocate(Math.max(bytes, segment.byteSize() * 3 / 2), Matrix.ALIGNMENT);
            memory.set(segment);
        }
        return segment;
    }
}
