package dev.weft.tensor;

/** A rectangle of a matrix's elements. */
public record Rect(Span rows, Span cols) {
    public static Rect of(int rows, int cols) {
        return new Rect(Span.of(rows), Span.of(cols));
    }

    public long elements() {
        return (long) rows.length() * cols.length();
    }

    public long bytes() {
        return elements() * Float.BYTES;
    }

    public boolean overlaps(Rect other) {
        return rows.overlaps(other.rows) && cols.overlaps(other.cols);
    }

    public boolean contains(Rect other) {
        return rows.contains(other.rows) && cols.contains(other.cols);
    }

    public Rect intersect(Rect other) {
        return new Rect(rows.intersect(other.rows), cols.intersect(other.cols));
    }

    public Rect hull(Rect other) {
        return new Rect(rows.hull(other.rows), cols.hull(other.cols));
    }

    public Rect transpose() {
        return new Rect(cols, rows);
    }

    /** This rectangle, counted from the corner of {@code outer}. */
    public Rect within(Rect outer) {
        return new Rect(rows.shift(-outer.rows.from()), cols.shift(-outer.cols.from()));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Rect rect && rows.equals(rect.rows) && cols.equals(rect.cols);
    }

    @Override
    public int hashCode() {
        return 31 * rows.hashCode() + cols.hashCode();
    }

    @Override
    public String toString() {
        return "[" + rows + ", " + cols + "]";
    }
}
