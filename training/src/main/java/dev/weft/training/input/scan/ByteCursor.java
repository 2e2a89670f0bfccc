package dev.weft.training.input.scan;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Reads what a {@link ByteSink} wrote, one value after another. */
public final class ByteCursor {
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfFloat FLOAT =
            ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** Below this many floats, a bulk copy costs more to start than it saves. */
    private static final int BULK_FLOATS_MIN = 8;

    private final MemorySegment memory;
    private long offset;

    public ByteCursor(MemorySegment memory, long offset) {
        this.memory = memory;
        this.offset = offset;
    }

    public MemorySegment memory() {
        return memory;
    }

    public long offset() {
        return offset;
    }

    public void skip(long bytes) {
        offset += bytes;
    }

    public long getLong() {
        offset += Long.BYTES;
        return memory.get(LONG, offset - Long.BYTES);
    }

    public float getFloat() {
        offset += Float.BYTES;
        return memory.get(FLOAT, offset - Float.BYTES);
    }

    public void getFloats(float[] into, int from, int count) {
        if (count < BULK_FLOATS_MIN) {
            for (int index = from; index < from + count; index++) {
                into[index] = getFloat();
            }
        } else {
            MemorySegment.copy(memory, FLOAT, offset, into, from, count);
            offset += (long) count * Float.BYTES;
        }
    }

    public int getVarint() {
        int value = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            byte part = memory.get(ValueLayout.JAVA_BYTE, offset++);
            value |= (part & 0x7F) << shift;
            if (part >= 0 && value >= 0) {
                return value;
            }
        }
        throw new IllegalStateException("A spooled number is damaged");
    }
}
