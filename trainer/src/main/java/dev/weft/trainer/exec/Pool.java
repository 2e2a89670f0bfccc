package dev.weft.trainer.exec;

import dev.weft.tensor.Matrix;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * All the memory of a run: one mapping of its budget, of which only the pages that are touched become real. The lowest
 * free range is taken first, which keeps those few and hands back memory that is still in the cache.
 */
final class Pool {
    private static final int LARGE_SHARE = 16;

    private final MemorySegment memory;
    private final TreeMap<Long, Long> freeLengths = new TreeMap<>();
    private final AtomicInteger users = new AtomicInteger(1);
    private long highWater;
    private long largeWater;

    /** Memory with a count of its holders. It starts with one. */
    final class Block {
        private final long offset;
        private final AtomicInteger holders = new AtomicInteger(1);
        private long length;

        private Block(long offset, long length) {
            this.offset = offset;
            this.length = length;
        }

        MemorySegment memory() {
            return memory.asSlice(offset, length);
        }

        /** Gives back all but the first bytes. */
        void trim(long bytes) {
            long kept = aligned(bytes);
            if (kept < length) {
                free(offset + kept, length - kept);
                length = kept;
            }
        }

        Block retain() {
            holders.incrementAndGet();
            return this;
        }

        void release() {
            if (holders.decrementAndGet() == 0) {
                free(offset, length);
            }
        }
    }

    Pool(long bytes) {
        memory = Mapping.map(bytes);
        freeLengths.put(0L, bytes / Matrix.ALIGNMENT * Matrix.ALIGNMENT);
    }

    synchronized Block allocate(long bytes) {
        long length = aligned(bytes);
        if (length > memory.byteSize() / LARGE_SHARE) {
            return allocateLarge(length);
        }
        for (Map.Entry<Long, Long> range : freeLengths.entrySet()) {
            long offset = range.getKey();
            long available = range.getValue();
            if (available >= length) {
                freeLengths.remove(offset);
                if (available > length) {
                    freeLengths.put(offset + length, available - length);
                }
                highWater = Math.max(highWater, offset + length);
                return new Block(offset, length);
            }
        }
        throw new OutOfBudgetException(memory.byteSize());
    }

    /**
     * Large blocks come from the far end. Otherwise small ones would settle in the hole that an old version's tile has
     * left, and the next version's tile, which has the same size, would no longer fit in it.
     */
    private Block allocateLarge(long length) {
        for (Map.Entry<Long, Long> range : freeLengths.descendingMap().entrySet()) {
            long start = range.getKey();
            long left = range.getValue() - length;
            if (left >= 0) {
                freeLengths.remove(start);
                if (left > 0) {
                    freeLengths.put(start, left);
                }
                largeWater = Math.max(largeWater, memory.byteSize() - (start + left));
                return new Block(start + left, length);
            }
        }
        throw new OutOfBudgetException(memory.byteSize());
    }

    synchronized long highWater() {
        return Math.min(memory.byteSize(), highWater + largeWater);
    }

    /** Keeps the mapping until {@link #leave}. False if it is gone, and then no block may be touched. */
    boolean enter() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void leave() {
        if (users.decrementAndGet() == 0) {
            Mapping.unmap(memory);
        }
    }

    private synchronized void free(long offset, long length) {
        Long after = freeLengths.remove(offset + length);
        long joined = length + (after == null ? 0 : after);
        Map.Entry<Long, Long> before = freeLengths.lowerEntry(offset);
        if (before != null && before.getKey() + before.getValue() == offset) {
            freeLengths.put(before.getKey(), before.getValue() + joined);
        } else {
            freeLengths.put(offset, joined);
        }
    }

    private static long aligned(long bytes) {
        return Math.ceilDiv(Math.max(1, bytes), Matrix.ALIGNMENT) * Matrix.ALIGNMENT;
    }
}
