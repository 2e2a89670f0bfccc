package dev.weft.tensor.raw;

import dev.weft.tensor.Matrix;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Working memory of which each thread has its own. It grows on demand and is freed when the thread ends. */
public final class Scratch {
    private final ThreadLocal<MemorySegment> memory = ThreadLocal.withInitial(() -> MemorySegment.NULL);

    /** Returns at least this many aligned bytes, which are not cleared. They are valid until the thread's next call. */
    public MemorySegment take(long bytes) {
        MemorySegment segment = memory.get();
        if (segment.byteSize() < bytes) {
            segment = Arena.ofAuto().allocate(Math.max(bytes, segment.byteSize() * 3 / 2), Matrix.ALIGNMENT);
            memory.set(segment);
        }
        return segment;
    }
}
