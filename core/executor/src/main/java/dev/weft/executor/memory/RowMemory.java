package dev.weft.executor.memory;

import dev.weft.executor.NodeMemory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of a run's keyed tables, which grow as they meet new keys. They take from the pool up to an allowance, as far as the node's other runs leave room, and
 * are never spilled. What they need beyond that is paged to disk, so a table that outgrows its plan is only slower.
 */
public final class RowMemory {
    /**
     * A piece of memory, which stays in place until it is released or the pool is gone. Its first contents are
     * arbitrary.
     */
    public record Region(RandomAccessBytes memory, Runnable release) {}

    private final MemoryPool pool;
    private final NodeMemory.Account account;
    private final AtomicLong allowance;

    public RowMemory(MemoryPool pool, NodeMemory.Account account, long allowanceBytes) {
        this.pool = pool;
        this.account = account;
        this.allowance = new AtomicLong(allowanceBytes);
    }

    public Region allocate(long bytes) {
        if (allowance.addAndGet(-bytes) >= 0 && account.takeForRows(bytes)) {
            try {
                MemoryPool.Block block = pool.allocate(bytes);
                return new Region(new RandomAccessBytes.InMemory(block.memory().asSlice(0, bytes)), () -> {
                    block.release();
                    account.giveBackOfRows(bytes);
                    allowance.addAndGet(bytes);
                });
            } catch (OutOfBudgetException _) {
                // The rest of the run has taken the room.
                account.giveBackOfRows(bytes);
            }
        }
        allowance.addAndGet(bytes);
        RandomAccessBytes paged = pool.overflow().allocate(bytes);
        return new Region(paged, () -> pool.overflow().free(paged));
    }
}
