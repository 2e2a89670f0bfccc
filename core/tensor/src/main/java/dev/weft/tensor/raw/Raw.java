package dev.weft.tensor.raw;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Values;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unchecked access to memory by address, for the inner loops.
 *
 * <p>A public entry point checks its operands once, with {@link #address}, and keeps them reachable until it returns.
 * The loops then go through one constant segment, whose checks of type, owner and lifetime the JIT folds away.
 *
 * <p>No helper here takes or returns a vector: where the JIT declined to inline one, every vector would be boxed.
 * For a like reason, no method is called on a vector that a loop carries: the JIT may not know its exact class.
 */
public final class Raw {
    public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    public static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    public static final ValueLayout.OfByte BYTE = ValueLayout.JAVA_BYTE;
    public static final ValueLayout.OfFloat FLOAT = ValueLayout.JAVA_FLOAT_UNALIGNED;
    public static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED;
    public static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED;
    public static final VarHandle ALIGNED_INT = ValueLayout.JAVA_INT.varHandle();
    public static final VarHandle ALIGNED_LONG = ValueLayout.JAVA_LONG.varHandle();

    public static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    public static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    public static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    public static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    public static final int LANES = FLOATS.length();
    public static final int VECTOR_BYTES = LANES * Float.BYTES;

    /** Masking an address with this changes no real one, but shows the JIT that the address is in bounds. */
    public static final long ADDRESS_MASK = (1L << 60) - 1;

    static {
        JitDirectives.direct();
    }

    private Raw() {}

    /** The address of the first element, once it is certain that all elements lie in live memory. */
    public static long address(Matrix matrix) {
        if (matrix.rows() < 0 || matrix.cols() < 0 || matrix.stride() < 0) {
            throw new IllegalArgumentException("a matrix cannot have a negative size");
        }
        boolean empty = matrix.rows() == 0 || matrix.cols() == 0;
        long elements = empty ? 0 : (matrix.rows() - 1L) * matrix.stride() + matrix.cols();
        return address(matrix.data(), Math.multiplyExact(elements, Float.BYTES));
    }

    public static long address(MemorySegment segment, long bytes) {
        if (!segment.isNative() || !segment.scope().isAlive()) {
            throw new IllegalArgumentException("the memory is on the heap, or has been freed");
        }
        if (segment.byteSize() < bytes) {
            throw new IndexOutOfBoundsException(bytes + " bytes do not fit in " + segment.byteSize());
        }
        return segment.address();
    }

    public static long strideBytes(Matrix matrix) {
        return (long) matrix.stride() * Float.BYTES;
    }

    public static void requireShape(Values matrix, int rows, int cols) {
        if (matrix.rows() != rows || matrix.cols() != cols) {
            throw new IllegalArgumentException(
                    "expected a matrix of %d x %d, not %d x %d".formatted(rows, cols, matrix.rows(), matrix.cols()));
        }
    }

    public static float getFloat(long address) {
        return ALL.get(FLOAT, address);
    }

    public static void setFloat(long address, float value) {
        ALL.set(FLOAT, address, value);
    }

    public static void copy(long from, long to, long bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }

    /** Fills memory with a value. It writes whole vectors, and so up to one vector more than {@code bytes}. */
    public static void fillVectors(long to, long bytes, float value) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector.broadcast(FLOATS, value).intoMemorySegment(ALL, to + at, ORDER);
        }
    }
}
