package dev.weft.executor.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Address space from the operating system. The JDK's arenas would touch every page, and offer no huge ones. */
final class MemoryMapping {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int READ_WRITE = 0x3;
    private static final int PRIVATE_ANONYMOUS_UNRESERVED = LINUX ? 0x4022 : 0x1042;
    private static final int HUGE_PAGES = 14;
    private static final int NOT_NEEDED = 4;

    private static final MethodHandle MMAP = function(
            "mmap", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP = function("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));

    private MemoryMapping() {}

    static MemorySegment map(long bytes) {
        MemorySegment start =
                (MemorySegment) call(MMAP, MemorySegment.NULL, bytes, READ_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0L);
        if (start.address() == -1) {
            throw new OutOfBudgetException(bytes);
        }
        if (LINUX) {
            call(MADVISE, start, bytes, HUGE_PAGES);
        }
        return start.reinterpret(bytes);
    }

    /** Gives whole pages back. They stay mapped, but lose what they held. */
    static void discard(MemorySegment pages) {
        call(MADVISE, pages, pages.byteSize(), NOT_NEEDED);
    }

    static void unmap(MemorySegment memory) {
        call(MUNMAP, memory, memory.byteSize());
    }

    private static MethodHandle function(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
