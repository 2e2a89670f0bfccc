package dev.weft.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Asks Linux for just the part of a file that is about to be read. Left to guess, it takes a column's chunk for the start of a stream,
 * and fetches megabytes of the columns behind it. Its guess is cheaper for the processor, so this is done only while
 * the disk keeps readers waiting. See journal/estate.md.
 */
final class ExactReadAhead {
    private static final int READ_ONLY = 0;
    private static final int CLOSE_ON_EXEC = 0x80000;
    private static final int WILL_NEED = 3;
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    private static final long SLOW_READ_NANOS = Duration.ofMillis(20).toNanos();

    /** The disk counts as slow while readers wait for more than a tenth of the time. One hiccup of half a second is forgiven. */
    private static final int TIMES_THE_WAIT = 10;

    private static final long FORGIVEN_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

    private final AtomicLong slowUntil = new AtomicLong(System.nanoTime() - FORGIVEN_NANOS);

    void noteRead(long nanos) {
        if (nanos > SLOW_READ_NANOS) {
            long now = System.nanoTime();
            slowUntil.updateAndGet(until ->
                    now + Math.min(MEMORY_NANOS, Math.max(until - now, -FORGIVEN_NANOS) + TIMES_THE_WAIT * nanos));
        }
    }

    /** It is only a hint, so a file that is gone is left for the read to find. */
    void fetch(Path file, long position, long length) {
        if (!IS_LINUX || slowUntil.get() - System.nanoTime() < 0) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor =
                    (int) Linux.OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY | CLOSE_ON_EXEC);
            if (descriptor >= 0) {
                try {
                    var _ = (int) Linux.ADVISE.invokeExact(descriptor, position, length, WILL_NEED);
                } finally {
                    var _ = (int) Linux.CLOSE.invokeExact(descriptor);
                }
            }
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static final class Linux {
        static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        static final MethodHandle ADVISE =
                function("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

        @SuppressWarnings("restricted") // Java has no call that advises on a file.
        private static MethodHandle function(String name, FunctionDescriptor descriptor) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
        }
    }
}
