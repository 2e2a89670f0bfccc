package dev.weft.executor.memory;

import dev.weft.tensor.NativeUse;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/**
 * Gives the operating system those pages of a pool that have stayed free from one sweep to the next. What each iteration frees and
 * takes again is thus left alone. The pool's lock guards this.
 */
final class IdlePages {
    /** A huge page, which would be split if only a part of it went. */
    private static final long PAGE_BYTES = 2 << 20;

    private final MemorySegment memory;
    private final FreeRanges free;

    /** How far into its first page the mapping begins. */
    private final long skew;

    /** The pages that blocks have used, and that have not been given back since. */
    private final BitSet held = new BitSet();

    private BitSet freedSinceSweep = new BitSet();
    private BitSet freedBeforeSweep = new BitSet();

    IdlePages(MemorySegment memory, FreeRanges free) {
        this.memory = memory;
        this.free = free;
        this.skew = memory.address() % PAGE_BYTES;
    }

    void taken(long offset, long length) {
        for (int page = pageOf(offset); page <= pageOf(offset + length - 1); page++) {
            hold(page, true);
        }
    }

    void freed(long offset, long length) {
        freedSinceSweep.set(pageOf(offset), pageOf(offset + length - 1) + 1);
    }

    void sweep() {
        freedBeforeSweep.andNot(freedSinceSweep);
        freedBeforeSweep.stream()
                .mapToLong(page -> page * PAGE_BYTES - skew)
                .filter(offset -> free.covers(offset, PAGE_BYTES))
                .forEach(offset -> {
                    MemoryMapping.discard(memory.asSlice(offset, PAGE_BYTES));
                    hold(pageOf(offset), false);
                });
        freedBeforeSweep = freedSinceSweep;
        freedSinceSweep = new BitSet();
    }

    void unmap() {
        MemoryMapping.unmap(memory);
        NativeUse.BLOCKS.add(-held.cardinality() * PAGE_BYTES);
        held.clear();
        freedSinceSweep.clear();
        freedBeforeSweep.clear();
    }

    private void hold(int page, boolean isHeld) {
        if (held.get(page) != isHeld) {
            held.set(page, isHeld);
            NativeUse.BLOCKS.add(isHeld ? PAGE_BYTES : -PAGE_BYTES);
        }
    }

    private int pageOf(long offset) {
        return Math.toIntExact((skew + offset) / PAGE_BYTES);
    }
}
