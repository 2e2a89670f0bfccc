package dev.weft.tensor.wire;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;

/** Lets floats that have been rounded travel as {@link RoundedRows}. What it returns is valid until the thread's next call. */
final class SmallIntegers {
    /** So many values of the first row are looked at first. Narrower rows would gain nothing. */
    private static final int SAMPLE = 64;

    /** A float with seven significant bits has none of these. */
    private static final int LOW_BITS = (1 << 17) - 1;

    private static final Scratch BYTES = new Scratch();
    private static final Scratch ROW = new Scratch();

    private SmallIntegers() {}

    /** Returns the floats as bytes, if that changes no bit. */
    static Optional<RoundedRows> of(Matrix floats) {
        if (floats.rows() == 0 || floats.cols() < SAMPLE) {
            return Optional.empty();
        }
        for (int col = 0; col < SAMPLE; col++) {
            if ((Float.floatToRawIntBits(floats.get(0, col)) & LOW_BITS) != 0) {
                return Optional.empty();
            }
        }
        return List.of(Quantization.UNSIGNED, Quantization.SIGNED).stream()
                .map(quantization -> room(floats.rows(), floats.cols(), quantization))
                .filter(rounded -> roundsExactly(floats, rounded))
                .findFirst();
    }

    static RoundedRows room(int rows, int cols, Quantization quantization) {
        return RoundedRows.in(
                BYTES.take(RoundedRows.bytes(rows, cols)), rows, cols, quantization, () -> spareRow(rows, cols));
    }

    private static boolean roundsExactly(Matrix floats, RoundedRows rounded) {
        Matrix back = spareRow(1, floats.cols());
        long bytes = (long) floats.cols() * Float.BYTES;
        for (int row = 0; row < floats.rows(); row++) {
            Rect line = new Rect(new Span(row, row + 1), Span.of(floats.cols()));
            Matrix given = floats.window(line);
            RoundedRows target = rounded.window(line);
            target.round(given);
            target.copyTo(back);
            if (!target.isSelfContained()
                    || MemorySegment.mismatch(given.data(), 0, bytes, back.data(), 0, bytes) >= 0) {
                return false;
            }
        }
        return true;
    }

    /** A matrix whose rows all share one memory. */
    private static Matrix spareRow(int rows, int cols) {
        return new Matrix(ROW.take((long) cols * Float.BYTES), rows, cols, 0);
    }
}
