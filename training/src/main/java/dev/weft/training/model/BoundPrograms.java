package dev.weft.training.model;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import dev.weft.cluster.base.Heap;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.Optimization;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Lock;

/** A cache of the programs that were bound last, in a bounded part of the heap. */
final class BoundPrograms {
    record Text(String program, Signature signature, Optimization optimization, Precision precision) {}

    private static final long BYTES_MAX = Heap.BYTES / 4;
    private static final int PROGRAMS_MAX = 64;
    private static final int WEIGHT_MAX = 1 << 20;

    private static final Cache<Text, Program> RECENT = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(WEIGHT_MAX)
            .<Text, Program>weigher((_, program) -> weightOf(program))
            .build();

    /**
     * Locks that keep two threads from binding one program. The cache's own loading is not used, since nobody could
     * stop waiting for that, and one cancellation would fail all who wait.
     */
    private static final Striped<Lock> BINDING = Striped.lazyWeakLock(1 << 16);

    private BoundPrograms() {}

    static Program get(Text text) {
        Program known = RECENT.getIfPresent(text);
        return known == null ? bindUnlessDone(text) : known;
    }

    static void requireRoomFor(Text text) {
        long bytes = get(text).heapBytes();
        if (bytes > BYTES_MAX) {
            RECENT.invalidate(text);
            throw new ModelException(
                    ModelException.Reason.TOO_LARGE,
                    "The program is too large: unrolled, it takes about %d MB, and a node keeps %d MB for programs"
                            .formatted(bytes / 1_000_000, BYTES_MAX / 1_000_000));
        }
    }

    private static Program bindUnlessDone(Text text) {
        Lock lock = BINDING.get(text);
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The planning was interrupted");
        }
        try {
            Program program = RECENT.getIfPresent(text);
            if (program == null) {
                program = PlanningWatchdog.patiently(
                        PlanningWatchdog.JOB_TIME_MAX,
                        () -> text.precision()
                                .applyTo(ProgramCompiler.bind(text.program(), text.signature(), text.optimization())));
                RECENT.put(text, program);
            }
            return program;
        } finally {
            lock.unlock();
        }
    }

    /**
     * A program's weight in the cache. One that was created on a gateway with a larger heap is kept too, though alone.
     */
    private static int weightOf(Program program) {
        return Math.clamp(program.heapBytes() * WEIGHT_MAX / BYTES_MAX, WEIGHT_MAX / PROGRAMS_MAX, WEIGHT_MAX);
    }
}
