package dev.weft.tensor;

/** The indices from {@code from} up to, but not including, {@code to}. */
public record Span(int from, int to) {
    public Span {
        if (from < 0 || to < from) {
            throw new IllegalArgumentException("not a span: " + from + ".." + to);
        }
    }

    public static Span of(int length) {
        return new Span(0, length);
    }

    public int length() {
        return to - from;
    }

    public boolean overlaps(Span other) {
        return from < other.to && other.from < to;
    }

    public boolean contains(Span other) {
        return from <= other.from && other.to <= to;
    }

    /** The indices in both spans, which must overlap or touch. */
    public Span intersect(Span other) {
        return new Span(Math.max(from, other.from), Math.min(to, other.to));
    }

    /** The smallest span that contains both. */
    public Span hull(Span other) {
        return new Span(Math.min(from, other.from), Math.max(to, other.to));
    }

    public Span shift(int by) {
        return new Span(from + by, to + by);
    }

    // These methods are written out, as in Rect, because a record's own go through method handles, which are slow until
    // compiled, and planning is over by then. Borders are multiples of a power of two, so the hash must also mix them.
    @Override
    public boolean equals(Object other) {
        return other instanceof Span span && from == span.from && to == span.to;
    }

    @Override
    public int hashCode() {
        return (int) (((long) from << Integer.SIZE | to) * 0x9E3779B97F4A7C15L >>> Integer.SIZE);
    }

    @Override
    public String toString() {
        return from + ".." + to;
    }
}
