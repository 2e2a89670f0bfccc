package dev.weft.tensor.onednn;

import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.weft.tensor.raw.Raw;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Calls oneDNN's C functions. All their arguments are integers or addresses, and a function ignores surplus ones, so two signatures serve, but for one. */
final class Library {
    private static final int ARGUMENTS_MAX = 13;
    private static final MethodHandle ANY = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(
                    JAVA_LONG, Collections.nCopies(ARGUMENTS_MAX, JAVA_LONG).toArray(MemoryLayout[]::new)))
            .asSpreader(long[].class, ARGUMENTS_MAX);
    private static final MethodHandle SHORT = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private static final MethodHandle WITH_FLOAT = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_FLOAT, JAVA_INT, JAVA_INT));

    private final SymbolLookup symbols;
    private final MemorySegment setThreads;
    private final MemorySegment setData;
    private final MemorySegment execute;

    private Library(SymbolLookup symbols) {
        this.symbols = symbols;
        setThreads = symbols.findOrThrow("omp_set_num_threads");
        setData = symbols.findOrThrow("dnnl_memory_set_data_handle");
        execute = symbols.findOrThrow("dnnl_primitive_execute");
    }

    static Library load(Path file) {
        try {
            // OpenMP pins the thread that loads it to one core, if the environment asks for that.
            return CompletableFuture.supplyAsync(
                            () -> new Library(SymbolLookup.libraryLookup(file, Arena.global())),
                            Thread.ofPlatform().name("onednn-load").daemon()::start)
                    .join();
        } catch (CompletionException e) {
            throw new OneDnnException(
                    "cannot load " + file + ", which needs glibc 2.34, libstdc++, and a disk that may run code", e);
        }
    }

    /** Keeps the calling thread's next calls from using other threads. The setting is its carrier's, if it is a virtual one. */
    void useOneThread() {
        invoke(setThreads, 1, 0, 0, 0);
    }

    void point(long memory, long address) {
        check("dnnl_memory_set_data_handle", invoke(setData, memory, address, 0, 0));
    }

    void execute(long primitive, long stream, int count, long arguments) {
        useOneThread();
        check("dnnl_primitive_execute", invoke(execute, primitive, stream, count, arguments));
    }

    /** Adds to some post-ops that the result is added to what its memory holds. */
    void appendSum(long postOps) {
        String name = "dnnl_post_ops_append_sum";
        int status;
        try {
            status = (int) WITH_FLOAT.invokeExact(symbols.findOrThrow(name), postOps, 1f, 0, 0);
        } catch (Throwable e) {
            throw new OneDnnException("cannot call " + name, e);
        }
        check(name, status);
    }

    /** Calls a function that returns a value. */
    long get(String name, long... arguments) {
        try {
            return (long) ANY.invokeExact(symbols.findOrThrow(name), Arrays.copyOf(arguments, ARGUMENTS_MAX));
        } catch (Throwable e) {
            throw new OneDnnException("cannot call " + name, e);
        }
    }

    /** Calls a function that returns a status. */
    void run(String name, long... arguments) {
        useOneThread();
        check(name, (int) get(name, arguments));
    }

    /** Calls a function that stores a new handle through its first argument. */
    long create(String name, long... arguments) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment handle = arena.allocate(JAVA_LONG);
            long[] all = new long[arguments.length + 1];
            all[0] = handle.address();
            System.arraycopy(arguments, 0, all, 1, arguments.length);
            run(name, all);
            return handle.get(JAVA_LONG, 0);
        }
    }

    static String text(long address) {
        return Raw.ALL.getString(address);
    }

    private static int invoke(MemorySegment function, long first, long second, long third, long fourth) {
        try {
            return (int) SHORT.invokeExact(function, first, second, third, fourth);
        } catch (Throwable e) {
            throw new OneDnnException("cannot call oneDNN", e);
        }
    }

    private static void check(String name, int status) {
        if (status != 0) {
            throw new OneDnnException(name + " failed with status " + status);
        }
    }
}
