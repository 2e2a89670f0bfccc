package dev.weft.tensor.wire;

import static dev.weft.tensor.raw.Raw.INT;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Values;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.raw.Raw;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A lossless code for matrices in flight.
 *
 * <p>A message has a header of four little-endian integers: version and form, rows, columns, and its own length. The
 * plain form goes on with all elements; the sparse form with a bitmap of those that are not +0, and their values; the
 * tight form with {@link TightRows}. {@link RoundedRows} go as they are, or as {@link CodedRows}, and partial sums
 * as {@link SumRows}. No form depends on the width of the machine's vectors.
 */
public final class MatrixCodec {
    /** How much processor time to spend on saving bytes. */
    public enum Effort {
        /** Copies the values, unless there is a gate. */
        PLAIN,
        /** Leaves out zeros. */
        SPARSE,
        /** Also codes partial sums, which otherwise take 16 bits. */
        CODED_SUMS,
        /** Also shortens signs and exponents, and codes rounded rows. */
        TIGHT;

        public boolean codesSums() {
            return compareTo(CODED_SUMS) >= 0;
        }
    }

    /** The order is part of the format. */
    private enum Form {
        PLAIN,
        SPARSE,
        TIGHT,
        SUMS,
        UNSIGNED_ROWS,
        SIGNED_ROWS,
        CODED_UNSIGNED_ROWS,
        CODED_SIGNED_ROWS;

        Quantization quantization() {
            return switch (this) {
                case PLAIN, SPARSE, TIGHT, SUMS -> Quantization.NONE;
                case UNSIGNED_ROWS, CODED_UNSIGNED_ROWS -> Quantization.UNSIGNED;
                case SIGNED_ROWS, CODED_SIGNED_ROWS -> Quantization.SIGNED;
            };
        }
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
        Optional<RoundedRows> integers = gate == null ? SmallIntegers.of(in) : Optional.empty();
        if (integers.isPresent()) {
            return encode(integers.get(), Effort.TIGHT, out);
        }
        return switch (effort == Effort.PLAIN && gate != null ? Effort.SPARSE : effort) {
            case PLAIN -> {
                in.copyTo(plain(out, in));
                yield writeHeader(Form.PLAIN, in, plainLength(in), out);
            }
            case SPARSE, CODED_SUMS -> writeHeader(Form.SPARSE, in, Bitmaps.encode(in, gate, body) - start, out);
            case TIGHT -> writeHeader(Form.TIGHT, in, TightRows.encode(in, gate, body) - start, out);
        };
    }

    /** Returns the room that rounded rows need. The code takes less than ten bits for each byte. */
    public static long maxBytes(RoundedRows in) {
        return HEADER_BYTES + RoundedRows.bytesInMessage(in.rows(), in.cols()) * 5 / 4 + SLACK_BYTES;
    }

    /** Writes rows that are {@linkplain RoundedRows#isSelfContained self-contained}, and returns the message's length. */
    public static long encode(RoundedRows in, Effort effort, MemorySegment out) {
        long room = Math.toIntExact(maxBytes(in));
        long start = Raw.address(out, room);
        boolean signed = in.quantization() == Quantization.SIGNED;
        if (effort == Effort.TIGHT) {
            long end = new CodedRows(in, RiceCode.writing(start + HEADER_BYTES, start + room, in.cols())).encode();
            return writeHeader(signed ? Form.CODED_SIGNED_ROWS : Form.CODED_UNSIGNED_ROWS, in, end - start, out);
        }
        in.copyTo(RoundedRows.inMessage(out.asSlice(HEADER_BYTES), in.rows(), in.cols(), in.quantization()));
        long length = HEADER_BYTES + RoundedRows.bytesInMessage(in.rows(), in.cols());
        return writeHeader(signed ? Form.SIGNED_ROWS : Form.UNSIGNED_ROWS, in, length, out);
    }

    /** Reads a message into whole segments, if it holds rows that were rounded as they are. Otherwise it returns false. */
    public static boolean decodeRounded(MemorySegment in, RoundedRows out) {
        Form form = readForm(in, out);
        if (form.quantization() != out.quantization()) {
            return false;
        }
        long length = Integer.toUnsignedLong(in.get(INT, 12));
        long start = Raw.address(in, length);
        if (form == Form.SIGNED_ROWS || form == Form.UNSIGNED_ROWS) {
            requireRoom(HEADER_BYTES + RoundedRows.bytesInMessage(out.rows(), out.cols()), length);
            RoundedRows.inMessage(in.asSlice(HEADER_BYTES), out.rows(), out.cols(), out.quantization())
                    .copyTo(out);
        } else {
            new CodedRows(out, RiceCode.reading(start + HEADER_BYTES, start + length, out.cols())).decode();
        }
        Reference.reachabilityFence(in);
        Reference.reachabilityFence(out);
        return true;
    }

    /**
     * Writes a message of {@link PartialSums}.
     *
     * @param gate if not null, it has a column for each sum, and those whose gate is not above zero may be left out
     */
    public static long encodeSums(Matrix sums, @Nullable Values gate, Effort effort, MemorySegment out) {
        long room = Math.toIntExact(maxBytes(sums.rows(), sums.cols()));
        long start = Raw.address(out, room);
        long end = new SumRows(sums, gate, RiceCode.writing(start + HEADER_BYTES, start + room, sums.cols() / 2))
                .encode(!effort.codesSums());
        Reference.reachabilityFence(gate);
        return writeHeader(Form.SUMS, sums, end - start, out);
    }

    /**
     * Adds a message of {@link #encodeSums} to the sums. Those left out count as zero.
     *
     * @param gate with the same values as the sender's
     */
    public static void decodeSums(MemorySegment in, @Nullable Values gate, Matrix sums) {
        require(readForm(in, sums) == Form.SUMS, "it holds no sums");
        long length = Integer.toUnsignedLong(in.get(INT, 12));
        long start = Raw.address(in, length);
        new SumRows(sums, gate, RiceCode.reading(start + HEADER_BYTES, start + length, sums.cols() / 2)).decode();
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
            case UNSIGNED_ROWS, SIGNED_ROWS, CODED_UNSIGNED_ROWS, CODED_SIGNED_ROWS -> {
                RoundedRows rounded = SmallIntegers.room(out.rows(), out.cols(), form.quantization());
                var _ = decodeRounded(in, rounded);
                rounded.copyTo(out);
            }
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
