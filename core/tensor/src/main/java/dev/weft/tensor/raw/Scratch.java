package dev.weft.tensor.raw;

import dev.weft.tensor.Matrix;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Working memory of which each thread has its own. It grows on demand. The collector may take half an hour to free that of a thread
 * which has ended, so until then a new thread inherits it.
 */
public final class Scratch {
    private static final class Piece {
        Thread owner = Thread.currentThread();
        MemorySegment memory = MemorySegment.NULL;
    }

    private final Set<Piece> uncollected = Collections.newSetFromMap(new WeakHashMap<>());

    @SuppressWarnings("ThreadLocalUsage") // Each kernel keeps its Scratch in a constant.
    private final ThreadLocal<Piece> own = ThreadLocal.withInitial(this::claim);

    /** Returns at least this many aligned bytes, which are not cleared. They are valid until the thread's next call, or its end. */
    public MemorySegment take(long bytes) {
        Piece piece = own.get();
        if (piece.memory.byteSize() < bytes) {
            piece.memory = Arena.ofAuto().allocate(Math.max(bytes, piece.memory.byteSize() * 3 / 2), Matrix.ALIGNMENT);
        }
        return piece.memory;
    }

    private synchronized Piece claim() {
        Piece piece = uncollected.stream()
                .filter(other -> !other.owner.isAlive())
                .findAny()
                .orElseGet(Piece::new);
        piece.owner = Thread.currentThread();
        uncollected.add(piece);
        return piece;
    }
}
