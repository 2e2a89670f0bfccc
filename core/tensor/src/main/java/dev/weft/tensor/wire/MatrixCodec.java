package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.INT;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Values;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.raw.Raw;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Optional;

/**
 * A lossless code for matrices in flight.
 *
 * <p>A message has a header of four little-endian integers: version and form, rows, columns, and its own length. The
 * plain form goes on with all elements; the sparse form with a bitmap of those that are not +0, and their values; the
 * tight form with {@link TightRows}. Values that are small integers, each block in a unit of its own, go as {@link IntegerRows}, and partial sums
 * as {@link SumRows}. {@link RoundedRows} can also go as they are. No form depends on the width of the machine's vectors.
 */
public final class MatrixCodec {
    /** How much processor time to spend on saving bytes. */
    public enum Effort {
        /** Copies the values, unless there is a gate. */
        PLAIN,
        /** Leaves out zeros. */
        SPARSE,
        /** Also shortens signs and exponents. */
        TIGHT
    }

    /** The order is part of the format. */
    private enum Form {
        PLAIN,
        SPARSE,
        TIGHT,
        INTEGERS,
        SUMS,
        UNSIGNED_ROWS,
        SIGNED_ROWS
    }

    private static final int VERSION = 1;
    private static final int FORM_SHIFT = 16;
    private static final int HEADER_BYTES = 16;
    /** Encoders write whole vectors, and so a little past the end of the message. */
    private static final int SLACK_BYTES = 256;

    private static final Form[] FORMS = Form.values();

    private MatrixCodec() {}

    /** Returns the room that {@link #encode} needs. The tight form has the longest worst case. */
    public static long maxBytes(int rows, int cols) {
        return HEADER_BYTES + TightRows.maxBytes(rows, cols) + SLACK_BYTES;
    }

    /**
     * Writes a message of less than 2 GiB and returns its length.
     *
     * @param gate if not null, the elements whose gate is not above zero will decode as +0
     */
    public static long encode(Matrix in, Matrix gate, Effort effort, MemorySegment out) {
        long start = Raw.address(out, Math.toIntExact(maxBytes(in.rows(), in.cols())));
        long body = start + HEADER_BYTES;
        long integersEnd = new IntegerRows(in, in.cols(), gate).encode(body);
        if (integersEnd != IntegerBlocks.NOT_INTEGERS) {
            Reference.reachabilityFence(gate);
            return writeHeader(Form.INTEGERS, in, integersEnd - start, out);
        }
        return switch (effort == Effort.PLAIN && gate != null ? Effort.SPARSE : effort) {
            case PLAIN -> {
                in.copyTo(plain(out, in));
                yield writeHeader(Form.PLAIN, in, plainLength(in), out);
            }
            case SPARSE -> writeHeader(Form.SPARSE, in, Bitmaps.encode(in, gate, body) - start, out);
            case TIGHT -> writeHeader(Form.TIGHT, in, TightRows.encode(in, gate, body) - start, out);
        };
    }

    /** The length of the message in which rows go as they are. */
    public static long length(RoundedRows in) {
        return HEADER_BYTES + RoundedRows.bytesInMessage(in.rows(), in.cols());
    }

    /** Writes that message, for rows that are {@linkplain RoundedRows#isSelfContained self-contained}. It suits links whose bytes are cheap. */
    public static long encode(RoundedRows in, MemorySegment out) {
        in.copyTo(RoundedRows.inMessage(out.asSlice(HEADER_BYTES), in.rows(), in.cols(), in.quantization()));
        Form form = in.quantization() == Quantization.SIGNED ? Form.SIGNED_ROWS : Form.UNSIGNED_ROWS;
        return writeHeader(form, in, length(in), out);
    }

    /** The rows of a message of this shape, where they lie, if they went as they were. */
    public static Optional<RoundedRows> roundedIn(MemorySegment in, Values shape) {
        Form form = readForm(in, shape);
        if (form != Form.SIGNED_ROWS && form != Form.UNSIGNED_ROWS) {
            return Optional.empty();
        }
        requireRoom(
                HEADER_BYTES + RoundedRows.bytesInMessage(shape.rows(), shape.cols()),
                Integer.toUnsignedLong(in.get(INT, 12)));
        Quantization quantization = form == Form.SIGNED_ROWS ? Quantization.SIGNED : Quantization.UNSIGNED;
        return Optional.of(RoundedRows.inMessage(in.asSlice(HEADER_BYTES), shape.rows(), shape.cols(), quantization));
    }

    /**
     * Writes a message of partial sums, which are doubles, each in two of the matrix's columns. A zero loses its sign.
     *
     * @param gate if not null, it has a column for each sum, and those whose gate is not above zero are left out
     */
    public static long encodeSums(Matrix sums, Matrix gate, MemorySegment out) {
        long start = Raw.address(out, Math.toIntExact(maxBytes(sums.rows(), sums.cols())));
        long end = new SumRows(sums, gate, false).encode(start + HEADER_BYTES);
        Reference.reachabilityFence(gate);
        return writeHeader(Form.SUMS, sums, end - start, out);
    }

    /**
     * Reads a message of {@link #encodeSums}, and sets the sums to it or adds it to them. Those left out count as zero.
     *
     * @param gate the same as the sender's
     */
    public static void decodeSums(MemorySegment in, Matrix gate, Matrix sums, boolean add) {
        require(readForm(in, sums) == Form.SUMS, "it holds no sums");
        long length = Integer.toUnsignedLong(in.get(INT, 12));
        long start = Raw.address(in, length);
        new SumRows(sums, gate, add).decode(start + HEADER_BYTES, start + length);
        Reference.reachabilityFence(in);
        Reference.reachabilityFence(gate);
        Reference.reachabilityFence(sums);
    }

    private static long writeHeader(Form form, Values in, long length, MemorySegment out) {
        out.set(INT, 0, VERSION | form.ordinal() << FORM_SHIFT);
        out.set(INT, 4, in.rows());
        out.set(INT, 8, in.cols());
        out.set(INT, 12, (int) length);
        Reference.reachabilityFence(in);
        return length;
    }

    private static Form readForm(MemorySegment in, Values out) {
        requireRoom(HEADER_BYTES, in.byteSize());
        require((short) in.get(INT, 0) == VERSION, "its version is unknown");
        require(in.get(INT, 4) == out.rows() && in.get(INT, 8) == out.cols(), "it has another shape");
        requireRoom(Integer.toUnsignedLong(in.get(INT, 12)), in.byteSize());
        int form = in.get(INT, 0) >>> FORM_SHIFT;
        require(form < FORMS.length, "its form is unknown");
        return FORMS[form];
    }

    /**
     * Reads the message at the start of {@code in}. It has no checksum, so damaged values go unnoticed.
     *
     * @throws IllegalArgumentException if it is malformed, or not of the shape of {@code out}
     */
    public static void decode(MemorySegment in, Matrix out) {
        Form form = readForm(in, out);
        long length = Integer.toUnsignedLong(in.get(INT, 12));
        long start = Raw.address(in, length);
        long body = start + HEADER_BYTES;
        long end = start + length;
        switch (form) {
            case PLAIN -> {
                requireRoom(plainLength(out), length);
                plain(in, out).copyTo(out);
            }
            case SPARSE -> Bitmaps.decode(body, end, out);
            case TIGHT -> TightRows.decode(body, end, out);
            case INTEGERS -> new IntegerRows(out, out.cols(), null).decode(body, end);
            case UNSIGNED_ROWS, SIGNED_ROWS -> roundedIn(in, out).orElseThrow().copyTo(out);
            case SUMS -> throw malformed("it holds partial sums");
        }
        Reference.reachabilityFence(out);
        Reference.reachabilityFence(in);
    }

    private static long plainLength(Matrix shape) {
        return HEADER_BYTES + (long) shape.rows() * shape.cols() * Float.BYTES;
    }

    private static Matrix plain(MemorySegment message, Matrix shape) {
        return new Matrix(message.asSlice(HEADER_BYTES), shape.rows(), shape.cols(), shape.cols());
    }

    static void requireRoom(long needed, long end) {
        require(needed <= end, "it is cut short");
    }

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw malformed(problem);
        }
    }

    private static IllegalArgumentException malformed(String problem) {
        return new IllegalArgumentException("cannot decode a matrix: " + problem);
    }
}
