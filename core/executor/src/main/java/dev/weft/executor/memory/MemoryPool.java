package dev.weft.executor.memory;

import dev.weft.executor.NodeMemory;
import dev.weft.executor.RunProfile;
import dev.weft.executor.ScratchException;
import dev.weft.tensor.Matrix;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * All the memory of a run: one mapping of its budget, of which only the pages that are touched become real. The lowest
 * free range is taken first, which keeps those few and hands back memory that is still in the cache.
 *
 * <p>Only when there is no room does anything go to disk: the blocks that will be needed last. So a run stays within its
 * budget in whatever order its operations come, and however wrong the planner's estimate was. Pages that were never touched
 * count as room only while the run's account allows it, since the node's other runs may have been given that memory.
 */
public final class MemoryPool {
    private static final int LARGE_SHARE = 16;
    /**
     * How long a thread waits for room. That is less than a link may be silent, since its reader may be the one who
     * waits.
     */
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private static final long PAUSE_NANOS_MAX = 4_000_000;
    private static final int ATTEMPTS_BEFORE_CLEARING = 4;
    private static final int OVERFLOW_UNIT_BYTES = 1024;
    private static final long ON_DISK = -1;
    private static final int NOT_SPILLABLE = -1;
    private static final LongSupplier NEVER = () -> Long.MAX_VALUE;

    private final MemorySegment memory;
    private final NodeMemory.Account account;
    private final FreeRanges free = new FreeRanges();
    private final IdlePages idlePages;
    private final List<Block> spillable = new ArrayList<>();
    private final AtomicInteger users = new AtomicInteger(1);
    private final ScratchFile scratch;
    private final OverflowFile overflow;
    /** This lock is held while a block goes to disk or comes back, and is taken before a block's lock or the pool's. */
    private final Object disk = new Object();

    private final AtomicLong bytesSpilled = new AtomicLong();
    private final AtomicLong bytesRestored = new AtomicLong();
    private final AtomicLong diskNanos = new AtomicLong();
    private long highWater;
    private long largeWater;

    /** A piece of the pool with a count of its holders, which starts at one. */
    public final class Block {
        private final AtomicInteger holders = new AtomicInteger(1);
        private volatile long offset;
        private long length;
        private volatile LongSupplier nextUse;
        private int pins;

        /** Where it is among the blocks that may be spilled. Guarded by the pool. */
        private int place = NOT_SPILLABLE;
        /** The block's copy on disk, or null unless the disk has the present contents. */
        private ScratchFile.Copy copy;

        private Block(long offset, long length) {
            this.offset = offset;
            this.length = length;
        }

        /** The block's memory. If the block may be spilled, this is valid only while it is pinned. */
        public MemorySegment memory() {
            return memory.asSlice(offset, length);
        }

        /** Gives back all but the first bytes. */
        public void trim(long bytes) {
            long kept = aligned(bytes);
            if (kept < length) {
                free(this, offset + kept, length - kept);
                length = kept;
            }
        }

        /**
         * Lets the block be spilled.
         *
         * @param when tells when it will next be needed, on any scale that all blocks share
         */
        public void maySpill(LongSupplier when) {
            boolean first = nextUse == null;
            nextUse = when;
            if (first) {
                enrol(this);
            }
        }

        /**
         * Brings the block back if it was spilled, and keeps it in place. The pin must be undone even if this throws.
         */
        void pin(boolean toWrite) {
            synchronized (this) {
                pins++;
                if (offset != ON_DISK && (copy == null || !toWrite)) {
                    return;
                }
            }
            synchronized (disk) {
                if (offset == ON_DISK) {
                    restore(this);
                }
                if (toWrite) {
                    discardCopy();
                }
            }
        }

        synchronized void unpin() {
            pins--;
        }

        public Block retain() {
            holders.incrementAndGet();
            return this;
        }

        public void release() {
            if (holders.decrementAndGet() == 0) {
                // Drop the callback, which refers to a frame's execution. Otherwise each execution would keep the one
                // before it from the garbage collector.
                nextUse = NEVER;
                discardCopy();
                if (offset != ON_DISK) {
                    free(this, offset, length);
                }
            }
        }

        private synchronized void discardCopy() {
            if (copy != null) {
                scratch.discard(copy);
                copy = null;
            }
        }

        private synchronized boolean isIdle() {
            return pins == 0;
        }

        /** Takes a hold, and returns the memory to be written, unless it has been pinned or freed meanwhile. */
        private synchronized long leaveMemory() {
            if (pins > 0 || holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
                return ON_DISK;
            }
            long former = offset;
            offset = ON_DISK;
            return former;
        }
    }

    private record Victim(Block block, long nextUse) {}

    /** Makes a pool that shares its memory with nobody. */
    public MemoryPool(long bytes, Path scratchDirectory) {
        this(bytes, new NodeMemory(bytes).open(bytes), scratchDirectory);
    }

    /** @param scratchDirectory is not touched unless something must be spilled */
    public MemoryPool(long bytes, NodeMemory.Account account, Path scratchDirectory) {
        this.account = account;
        memory = MemoryMapping.map(bytes);
        idlePages = new IdlePages(memory, free);
        scratch = new ScratchFile(scratchDirectory);
        overflow = new OverflowFile(scratchDirectory, "overflow", OVERFLOW_UNIT_BYTES);
        free.add(0, bytes / Matrix.ALIGNMENT * Matrix.ALIGNMENT);
    }

    /** @throws OutOfBudgetException if spilling all that is not pinned would not make room just now */
    public Block allocate(long bytes) {
        long length = aligned(bytes);
        return new Block(makeRoom(length), length);
    }

    /**
     * Runs something that needs memory, and tries again while other threads' pins may be what is in the way. An attempt
     * that fails must leave nothing pinned, so that no two threads wait for each other.
     */
    public <T> T patiently(Supplier<T> attempt) {
        long firstFailure = 0;
        for (int attempts = 1; ; attempts++) {
            try {
                return attempt.get();
            } catch (OutOfBudgetException e) {
                firstFailure = attempts == 1 ? System.nanoTime() : firstFailure;
                if (isUnused()
                        || Thread.currentThread().isInterrupted()
                        || System.nanoTime() - firstFailure > PATIENCE_NANOS) {
                    throw e;
                }
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(PAUSE_NANOS_MAX));
                if (attempts % ATTEMPTS_BEFORE_CLEARING == 0) {
                    // The attempt's own blocks may lie so that they leave no hole for the last of them.
                    synchronized (disk) {
                        neededLastFirst().forEach(this::spill);
                    }
                }
            }
        }
    }

    /**
     * Gives back the pages that no block has used since the last call. The run's account keeps its claim to them, so a share that
     * returns finds room.
     */
    public synchronized void giveBackIdlePages() {
        idlePages.sweep();
    }

    public synchronized long highWater() {
        return Math.min(memory.byteSize(), highWater + largeWater);
    }

    public RunProfile.Spills spills() {
        return new RunProfile.Spills(bytesSpilled.get(), bytesRestored.get(), diskNanos.get() / 1e9);
    }

    /** Keeps the mapping until {@link #leave}. Returns false if it is gone, and then no block may be touched. */
    public boolean enter() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    public void leave() {
        if (users.decrementAndGet() == 0) {
            synchronized (this) {
                idlePages.unmap();
            }
            scratch.close();
            overflow.close();
        }
    }

    OverflowFile overflow() {
        return overflow;
    }

    private long makeRoom(long length) {
        long offset = take(length, false);
        while (offset == FreeRanges.NO_ROOM) {
            synchronized (disk) {
                offset = takeBySpilling(length, false)
                        .or(() -> takeBySpilling(length, true))
                        .orElseThrow(() ->
                                new OutOfBudgetException(Math.min(memory.byteSize(), account.touchableBytes(false))));
            }
        }
        return offset;
    }

    /** Returns nothing if no spilling would make room, and {@link FreeRanges#NO_ROOM} if another thread was quicker to take it. */
    private Optional<Long> takeBySpilling(long length, boolean urgent) {
        long atOnce = take(length, urgent);
        if (atOnce != FreeRanges.NO_ROOM) {
            return Optional.of(atOnce);
        }
        return victims(length, urgent).map(victims -> {
            for (Block victim : victims) {
                spill(victim);
                long offset = take(length, urgent);
                if (offset != FreeRanges.NO_ROOM) {
                    return offset;
                }
            }
            return FreeRanges.NO_ROOM;
        });
    }

    private synchronized long take(long length, boolean urgent) {
        long offset = takeRange(length, urgent);
        if (offset != FreeRanges.NO_ROOM) {
            idlePages.taken(offset, length);
        }
        return offset;
    }

    /**
     * Takes a free range. Large blocks come from the far end. Otherwise small ones would settle in the hole that an old
     * version's tile has left, and the next version's tile, which has the same size, would no longer fit in it.
     */
    private long takeRange(long length, boolean urgent) {
        boolean large = length > memory.byteSize() / LARGE_SHARE;
        long offset = large ? free.takeHighest(length) : free.takeLowest(length);
        if (offset == FreeRanges.NO_ROOM
                || (large ? touch(0, memory.byteSize() - offset, false) : touch(offset + length, 0, false))) {
            return offset;
        }
        free.add(offset, length);
        offset = touchableRanges(urgent).takeLowest(length);
        if (offset == FreeRanges.NO_ROOM
                || offset < farStart() && !touch(Math.min(offset + length, farStart()), 0, urgent)) {
            return FreeRanges.NO_ROOM;
        }
        free.takeBetween(offset, offset + length);
        return offset;
    }

    /** Notes that so many bytes at each end of the mapping are touched, unless the account forbids that. */
    private boolean touch(long nearBytes, long farBytes, boolean urgent) {
        long near = Math.max(highWater, nearBytes);
        long far = Math.max(largeWater, farBytes);
        long total = Math.min(memory.byteSize(), near + far);
        if (total > highWater() && !account.touch(total, urgent)) {
            return false;
        }
        highWater = near;
        largeWater = far;
        return true;
    }

    /** Where the touched pages at the far end begin. */
    private long farStart() {
        return memory.byteSize() - largeWater;
    }

    /** The free ranges, without those of the untouched middle that lie beyond what the account allows. */
    private FreeRanges touchableRanges(boolean urgent) {
        FreeRanges ranges = free.copy();
        long nearBytes = Math.max(highWater, account.touchableBytes(urgent) - largeWater);
        ranges.takeBetween(nearBytes, farStart());
        return ranges;
    }

    /**
     * Chooses what to spill. It imagines spilling the blocks in turn, the one needed last first, and returns those in
     * the first hole that would be large enough, if there is one.
     */
    private Optional<List<Block>> victims(long length, boolean urgent) {
        List<Block> candidates = neededLastFirst();
        synchronized (this) {
            FreeRanges imagined = touchableRanges(urgent);
            if (imagined.takeLowest(length) != FreeRanges.NO_ROOM) {
                return Optional.of(List.of());
            }
            List<Block> gone = new ArrayList<>();
            for (Block block : candidates) {
                if (block.place != NOT_SPILLABLE) {
                    gone.add(block);
                    FreeRanges.Range hole = imagined.add(block.offset, block.length);
                    if (hole.length() >= length) {
                        return Optional.of(gone.stream()
                                .filter(other -> hole.contains(other.offset))
                                .toList());
                    }
                }
            }
        }
        return Optional.empty();
    }

    private List<Block> neededLastFirst() {
        List<Block> all;
        synchronized (this) {
            all = List.copyOf(spillable);
        }
        return all.stream()
                .filter(Block::isIdle)
                .map(block -> new Victim(block, block.nextUse.getAsLong()))
                .sorted(Comparator.comparingLong(Victim::nextUse).reversed())
                .map(Victim::block)
                .toList();
    }

    private void spill(Block block) {
        long offset = block.leaveMemory();
        if (offset == ON_DISK) {
            return;
        }
        long start = System.nanoTime();
        try {
            if (block.copy == null) {
                ScratchFile.Copy copy = scratch.write(memory.asSlice(offset, block.length));
                synchronized (block) {
                    block.copy = copy;
                }
                bytesSpilled.addAndGet(block.length);
            }
            free(block, offset, block.length);
        } catch (ScratchException e) {
            // A version that is being saved outlives the run, and its blocks are still whole.
            block.offset = offset;
            throw e;
        } finally {
            block.release();
            diskNanos.addAndGet(System.nanoTime() - start);
        }
    }

    private void restore(Block block) {
        long offset = makeRoom(block.length);
        long start = System.nanoTime();
        scratch.read(block.copy, memory.asSlice(offset, block.length));
        block.offset = offset;
        enrol(block);
        bytesRestored.addAndGet(block.length);
        diskNanos.addAndGet(System.nanoTime() - start);
    }

    private synchronized void enrol(Block block) {
        if (block.place == NOT_SPILLABLE) {
            block.place = spillable.size();
            spillable.add(block);
        }
    }

    private synchronized boolean isUnused() {
        return spillable.isEmpty() && bytesSpilled.get() == 0;
    }

    private synchronized void free(Block block, long offset, long length) {
        if (block.place != NOT_SPILLABLE) {
            Block moved = spillable.removeLast();
            if (moved != block) {
                moved.place = block.place;
                spillable.set(moved.place, moved);
            }
            block.place = NOT_SPILLABLE;
        }
        free.add(offset, length);
        idlePages.freed(offset, length);
    }

    private static long aligned(long bytes) {
        return Math.ceilDiv(Math.max(1, bytes), Matrix.ALIGNMENT) * Matrix.ALIGNMENT;
    }
}
