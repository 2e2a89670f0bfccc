package dev.weft.sql.io.load.parquet;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Walks over a structure in Thrift's compact protocol without keeping any of it. The real parser allocates whatever a
 * length claims before it finds that the bytes are not there.
 */
final class ThriftSkipper {
    private static final int DEPTH_MAX = 32;
    private static final int LONG_LIST = 15;
    private static final int OBJECT_BYTES = 64;
    private static final int ELEMENT_BYTES = 16;

    static final int STOP = 0;
    private static final int TRUE = 1;
    private static final int FALSE = 2;
    private static final int BYTE = 3;
    private static final int SHORT = 4;
    private static final int INT = 5;
    private static final int LONG = 6;
    private static final int DOUBLE = 7;
    private static final int BINARY = 8;
    static final int LIST = 9;
    static final int STRUCT = 12;

    private ThriftSkipper() {}

    /**
     * Returns about how many bytes of objects the real parser would make of it, apart from the text itself.
     *
     * @throws BufferUnderflowException if the structure claims more than the buffer holds
     */
    static long skipStruct(ByteBuffer in) {
        return skip(in, STRUCT, 0);
    }

    /** Passes over the value of a field of a structure, and returns what {@link #skipStruct} does. */
    static long skipField(ByteBuffer in, int type, int depth) {
        // A boolean field's value is its type.
        return type == TRUE || type == FALSE ? 0 : skip(in, type, depth);
    }

    /** Reads the rest of a list's header, and returns the number of its elements. */
    static long listLength(ByteBuffer in, int header) {
        return header >> 4 == LONG_LIST ? varint(in) : header >> 4;
    }

    static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("it has a number without end");
    }

    /** Checks a count of things that take at least a byte each against what is left of the buffer. */
    static int within(ByteBuffer in, long count) {
        if (count < 0 || count > in.remaining()) {
            throw new BufferUnderflowException();
        }
        return (int) count;
    }

    static void skipBytes(ByteBuffer in, long count) {
        in.position(within(in, count) + in.position());
    }

    private static long skip(ByteBuffer in, int type, int depth) {
        if (depth > DEPTH_MAX) {
            throw new IllegalArgumentException("its metadata is nested too deeply");
        }
        long bytes = type >= BINARY ? OBJECT_BYTES : 0;
        switch (type) {
            case TRUE, FALSE, BYTE -> in.get();
            case SHORT, INT, LONG -> varint(in);
            case DOUBLE -> in.getDouble();
            case BINARY -> skipBytes(in, varint(in));
            case LIST -> {
                int header = Byte.toUnsignedInt(in.get());
                for (int left = within(in, listLength(in, header)); left > 0; left--) {
                    bytes += ELEMENT_BYTES + skip(in, header & 15, depth + 1);
                }
            }
            case STRUCT -> {
                for (int header = Byte.toUnsignedInt(in.get()); header != STOP; header = Byte.toUnsignedInt(in.get())) {
                    if (header >> 4 == 0) {
                        varint(in);
                    }
                    bytes += skipField(in, header & 15, depth + 1);
                }
            }
            default -> throw new IllegalArgumentException("its metadata is damaged");
        }
        return bytes;
    }
}
