package dev.weft.tensor.raw;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.weft.tensor.Matrix;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Aligned memory that any thread may free. A shared arena offers that too, but closing one stops each thread of the process, and
 * sends the kernels that are running back to the interpreter.
 */
final class Malloc {
    private static final MethodHandle ALIGNED_ALLOC =
            function("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(JAVA_LONG));

    private Malloc() {}

    static MemorySegment allocate(long bytes) {
        long alignment = Matrix.ALIGNMENT;
        long address;
        try {
            address = (long) ALIGNED_ALLOC.invokeExact(alignment, Math.ceilDiv(bytes, alignment) * alignment);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (address == 0) {
            throw new OutOfMemoryError("Unable to allocate " + bytes + " bytes");
        }
        return Raw.ALL.asSlice(address, bytes).fill((byte) 0);
    }

    static void free(MemorySegment memory) {
        try {
            FREE.invokeExact(memory.address());
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
