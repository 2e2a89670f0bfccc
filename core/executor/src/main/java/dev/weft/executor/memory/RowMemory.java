package dev.weft.executor.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of a run's keyed tables, which grow as they meet new keys. They take from the pool up to an allowance, and
 * are never spilled. What they need beyond that is paged to disk, so a table that outgrows its plan is only slower.
 */
public final class RowMemory {
    /**
     * A piece of memory, which stays in place until it is released or the pool is gone. Its first contents are
     * arbitrary.
     */
    public record Region(RandomAccessBytes memory, Runnable release) {}

    private final MemoryPool pool;
    private final AtomicLong allowance;

    public RowMemory(MemoryPool pool, long allowanceBytes) {
        this.pool = pool;
        this.allowance = new AtomicLong(allowanceBytes);
    }

    public Region allocate(long bytes) {
        try {
            if (allowance.addAndGet(-bytes) >= 0) {
                MemoryPool.Block block = pool.allocate(bytes);
                return new Region(new RandomAccessBytes.InMemory(block.memory().asSlice(0, bytes)), () -> {
                    block.release();
                    allowance.addAndGet(bytes);
                });
            }
        } catch (OutOfBudgetException _) {
            // The rest of the run has taken the room.
        }
        allowance.addAndGet(bytes);
        RandomAccessBytes paged = pool.overflow().allocate(bytes);
        return new Region(paged, () -> pool.overflow().free(paged));
    }
}
