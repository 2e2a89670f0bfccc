package dev.weft.training.input.scan;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing array of bytes, to which the parts of spooled records are appended. {@link ByteCursor} reads them back. */
public final class ByteSink {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle FLOATS =
            MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes = new byte[0];
    private int size;

    public void putLong(long value) {
        int at = grow(Long.BYTES);
        LONGS.set(bytes, at, value);
    }

    public void putFloat(float value) {
        int at = grow(Float.BYTES);
        FLOATS.set(bytes, at, value);
    }

    public void putFloats(float[] values) {
        int at = grow(values.length * Float.BYTES);
        for (int index = 0; index < values.length; index++) {
            FLOATS.set(bytes, at + index * Float.BYTES, values[index]);
        }
    }

    /** A number that is not negative, in seven bits a byte. The highest bit of a byte says that another follows. */
    public void putVarint(int value) {
        int rest = value;
        do {
            int at = grow(1);
            bytes[at] = (byte) (rest > 0x7F ? rest | 0x80 : rest);
            rest >>>= 7;
        } while (rest != 0);
    }

    public void put(byte[] values) {
        put(values, 0, values.length);
    }

    void put(MemorySegment values) {
        int length = Math.toIntExact(values.byteSize());
        int at = grow(length);
        MemorySegment.copy(values, ValueLayout.JAVA_BYTE, 0, bytes, at, length);
    }

    /** Whether a range of these bytes equals all of another's. */
    boolean hasAt(int from, int to, ByteSink other) {
        return Arrays.equals(bytes, from, to, other.bytes, 0, other.size);
    }

    void put(ByteSink other, int from, int to) {
        put(other.bytes, from, to - from);
    }

    private void put(byte[] values, int from, int length) {
        int at = grow(length);
        System.arraycopy(values, from, bytes, at, length);
    }

    public int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    /** A view, which is valid until the next change. */
    public ByteBuffer contents() {
        return ByteBuffer.wrap(bytes, 0, size);
    }

    /** Makes room without doubling, for a caller that knows how much it will need. */
    void reserve(int capacity) {
        if (bytes.length < capacity) {
            bytes = Arrays.copyOf(bytes, capacity);
        }
    }

    private int grow(int length) {
        int at = size;
        size = Math.addExact(size, length);
        if (size > bytes.length) {
            reserve(Math.max(size, 2 * bytes.length));
        }
        return at;
    }
}
