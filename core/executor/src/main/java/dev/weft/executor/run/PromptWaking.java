package dev.weft.executor.run;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Lets a link's thread have a core as soon as it wakes. Compute threads keep all cores busy, and Linux lets each finish its slice of 3 ms
 * unless the waking thread has asked for a shorter one. That takes no privilege and leaves every thread its share of the processor, where a
 * lower priority would have given the arithmetic's to queries. Kernels before 6.12 ignore it. See journal/turns-and-grids.md.
 */
final class PromptWaking {
    /** The shortest that Linux grants. */
    private static final long SLICE_NANOS = 100_000;

    private static final int ATTRIBUTE_BYTES = 48;
    private static final int SLICE_OFFSET = 24;

    /** The number of {@code sched_setattr}, which {@code sched_getattr} follows. Only recent C libraries have functions for them. */
    private static final long SET_ATTRIBUTES =
            switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
                case "Linux amd64" -> 314;
                case "Linux aarch64" -> 274;
                default -> -1;
            };

    private PromptWaking() {}

    /** Asks that for the calling thread. A refusal costs only time. */
    static void ask() {
        if (SET_ATTRIBUTES < 0) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (SystemCall.make(SET_ATTRIBUTES + 1, attributes, ATTRIBUTE_BYTES) == 0) {
                attributes.set(JAVA_LONG, SLICE_OFFSET, SLICE_NANOS);
                SystemCall.make(SET_ATTRIBUTES, attributes, 0);
            }
        }
    }

    private static final class SystemCall {
        private static final MethodHandle HANDLE = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1));

        private SystemCall() {}

        static long make(long number, MemorySegment attributes, long bytes) {
            try {
                return (long) HANDLE.invokeExact(number, 0L, attributes, bytes, 0L);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
