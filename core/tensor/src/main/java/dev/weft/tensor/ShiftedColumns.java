package dev.weft.tensor;

/** Copies a matrix sideways, which slices or pads its columns. */
public final class ShiftedColumns {
    private ShiftedColumns() {}

    /** Column c of {@code out} becomes column c + offset of {@code in}, or zeros if there is no such column. */
    public static void copy(Matrix in, int offset, Matrix out) {
        int from = Math.max(0, -offset);
        int to = (int) Math.min(out.cols(), (long) in.cols() - offset);
        if (from > 0 || to < out.cols()) {
            out.clear();
        }
        if (from < to) {
            Span rows = Span.of(out.rows());
            Span cols = new Span(from, to);
            in.window(new Rect(rows, cols.shift(offset))).copyTo(out.window(new Rect(rows, cols)));
        }
    }
}
