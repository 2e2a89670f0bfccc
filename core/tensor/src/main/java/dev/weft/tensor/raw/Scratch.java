package dev.weft.tensor.raw;

import dev.weft.tensor.NativeUse;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Working memory of which each thread has its own. It grows on demand and is freed when the thread ends. That is not left to the
 * collector, which may take half an hour to notice.
 */
public final class Scratch {
    private final Map<Thread, MemorySegment> unfreed = new ConcurrentHashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // Each kernel keeps its Scratch in a constant.
    private final ThreadLocal<MemorySegment> memory = ThreadLocal.withInitial(() -> MemorySegment.NULL);

    /** Returns at least this many aligned bytes, which are not cleared. They are valid until the thread's next call, or its end. */
    public MemorySegment take(long bytes) {
        MemorySegment segment = memory.get();
        return segment.byteSize() < bytes ? replace(Math.max(bytes, segment.byteSize() * 3 / 2)) : segment;
    }

    private MemorySegment replace(long bytes) {
        Thread owner = Thread.currentThread();
        MemorySegment larger = Malloc.allocate(bytes);
        NativeUse.SCRATCH.add(bytes);
        MemorySegment outgrown = unfreed.put(owner, larger);
        memory.set(larger);
        if (outgrown == null) {
            Thread.ofVirtual().name("free-scratch").start(() -> freeAfter(owner));
        } else {
            free(outgrown);
        }
        return larger;
    }

    private void freeAfter(Thread owner) {
        try {
            owner.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nobody else knows this thread", e);
        }
        free(unfreed.remove(owner));
    }

    private static void free(MemorySegment segment) {
        Malloc.free(segment);
        NativeUse.SCRATCH.add(-segment.byteSize());
    }
}
