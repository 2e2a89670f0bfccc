package dev.weft.tensor;

import static dev.weft.tensor.Raw.INT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;

/**
 * A lossless code for matrices in flight.
 *
 * <p>A message is a header (version, form, two zero bytes, rows, columns, values), a bitmap of the elements that are
 * not +0 unless the form says that all are sent, and the values. Everything is little-endian.
 */
public final class Wire {
    /** How much processor time to spend on saving bytes. */
    public enum Effort {
        /** A copy. */
        PLAIN,
        /** Leaves out zeros. */
        SPARSE,
        /** Also shortens signs and exponents. */
        TIGHT
    }

    private static final byte VERSION = 1;
    private static final int HAS_BITMAP = 1;
    private static final int HEADER_BYTES = 16;
    /** Encoders write whole vectors, and so a little past the end of the message. */
    private static final int SLACK_BYTES = 256;

    private Wire() {}

    /** The room that {@link #encode} needs. */
    public static long maxBytes(int rows, int cols) {
        return HEADER_BYTES + Bitmaps.bytes(rows, cols) + (long) rows * cols * Float.BYTES + SLACK_BYTES;
    }

    /**
     * Writes a message and returns its length.
     *
     * @param gate if not null, the elements whose gate is not above zero will decode as +0
     */
    public static long encode(Matrix in, Matrix gate, Effort effort, MemorySegment out) {
        int elements = Math.multiplyExact(in.rows(), in.cols());
        long start = Raw.address(out, maxBytes(in.rows(), in.cols()));
        if (gate != null) {
            Raw.requireShape(gate, in.rows(), in.cols());
        }
        long body = start + HEADER_BYTES;
        int form = effort == Effort.PLAIN && gate == null ? 0 : HAS_BITMAP;
        long values = form == 0 ? body : body + Bitmaps.bytes(in.rows(), in.cols());
        int count = elements;
        if (form == 0) {
            in.copyTo(new Matrix(out.asSlice(HEADER_BYTES), in.rows(), in.cols(), in.cols()));
        } else {
            count = Bitmaps.compress(in, gate, body, values);
        }
        out.set(INT, 0, VERSION | form << Byte.SIZE);
        out.set(INT, 4, in.rows());
        out.set(INT, 8, in.cols());
        out.set(INT, 12, count);
        return values + (long) count * Float.BYTES - start;
    }

    /**
     * Reads the message at the start of {@code in}.
     *
     * @throws IllegalArgumentException if it is malformed, or not of the shape of {@code out}
     */
    public static void decode(MemorySegment in, Matrix out) {
        require(in.byteSize() >= HEADER_BYTES, "it has no header");
        require(in.get(JAVA_BYTE, 0) == VERSION, "its version is unknown");
        int form = in.get(INT, 0) >>> Byte.SIZE;
        require(form <= HAS_BITMAP, "its form is unknown");
        require(in.get(INT, 4) == out.rows() && in.get(INT, 8) == out.cols(), "it has another shape");
        int count = in.get(INT, 12);
        long body = Raw.address(in, HEADER_BYTES) + HEADER_BYTES;
        long bitmapBytes = form == 0 ? 0 : Bitmaps.bytes(out.rows(), out.cols());
        require(HEADER_BYTES + bitmapBytes + (long) count * Float.BYTES <= in.byteSize(), "it is cut short");
        if (form == 0) {
            require(count == (long) out.rows() * out.cols(), "its count is wrong");
            new Matrix(in.asSlice(HEADER_BYTES), out.rows(), out.cols(), out.cols()).copyTo(out);
        } else {
            require(count >= 0 && count == Bitmaps.count(body, bitmapBytes), "its count is wrong");
            Bitmaps.expand(body, body + bitmapBytes, count, out);
        }
        Reference.reachabilityFence(in);
    }

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException("cannot decode a matrix: " + problem);
        }
    }
}
