package dev.weft.training.model;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.Heap;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.Optimization;
import java.util.Set;

/** A cache of the programs that were bound last, in a bounded part of the heap. */
final class BoundPrograms {
    record Text(
            String program, Signature signature, Optimization optimization, Precision precision, boolean fixedGrid) {}

    private record Bound(Program program, Set<String> optimizerState) {}

    private static final long BYTES_MAX = Heap.BYTES / 4;
    private static final int PROGRAMS_MAX = 64;
    private static final int WEIGHT_MAX = 1 << 20;

    private static final Cache<Text, Bound> RECENT = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(WEIGHT_MAX)
            .<Text, Bound>weigher((_, bound) -> weightOf(bound.program()))
            .build();

    private static final SharedLoading<Text, Bound> BINDING = new SharedLoading<>(RECENT);

    private BoundPrograms() {}

    static Program get(Text text) {
        return BINDING.get(text, BoundPrograms::bind).program();
    }

    static Set<String> optimizerStateOf(Text text) {
        return BINDING.get(text, BoundPrograms::bind).optimizerState();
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

    private static Bound bind(Text text) {
        return PlanningWatchdog.patiently(
                PlanningWatchdog.JOB_TIME_MAX,
                () -> new Bound(
                        text.precision()
                                .applyTo(
                                        ProgramCompiler.bind(text.program(), text.signature(), text.optimization()),
                                        text.fixedGrid()),
                        ProgramCompiler.optimizerState(text.program(), text.optimization())));
    }

    /**
     * A program's weight in the cache. One that was created on a gateway with a larger heap is kept too, though alone.
     */
    private static int weightOf(Program program) {
        return Math.clamp(program.heapBytes() * WEIGHT_MAX / BYTES_MAX, WEIGHT_MAX / PROGRAMS_MAX, WEIGHT_MAX);
    }
}
