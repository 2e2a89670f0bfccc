package dev.weft.planner.layout;

import dev.weft.language.Cancellation;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;

/** Cutting and merging of rectangles. */
public final class Rects {
    /** Pieces are a whole number of the product kernel's panels. */
    private static final int PIECE_ALIGN = 64;

    private Rects() {}

    /** Cuts a span into near-equal pieces of at most about the given length. */
    public static List<Span> pieces(Span span, int most) {
        return pieces(span, most, 1);
    }

    /** The same, with all pieces but the last a multiple of some length. */
    public static List<Span> pieces(Span span, int most, int multiple) {
        int unit = Grain.commonMultiple(PIECE_ALIGN, multiple);
        int count = Math.ceilDiv(span.length(), most);
        long length = (long) Math.ceilDiv(Math.ceilDiv(span.length(), count), unit) * unit;
        List<Span> pieces = new ArrayList<>();
        for (long from = span.from(); from < span.to(); from += length) {
            Cancellation.pass();
            pieces.add(new Span((int) from, (int) Math.min(span.to(), from + length)));
        }
        return pieces;
    }

    /** Cuts a span wherever a side of one of the tiles, which all overlap it, begins or ends. */
    public static <T> List<Span> cut(Span span, List<T> tiles, Function<T, Span> side) {
        TreeSet<Integer> borders = new TreeSet<>();
        borders.add(span.to());
        for (T tile : tiles) {
            Span other = side.apply(tile);
            if (other.from() > span.from()) {
                borders.add(other.from());
            }
            if (other.to() < span.to()) {
                borders.add(other.to());
            }
        }
        List<Span> parts = new ArrayList<>();
        int from = span.from();
        for (int to : borders) {
            parts.add(new Span(from, to));
            from = to;
        }
        return parts;
    }

    /** Adds a rectangle to disjoint ones, replacing those that it overlaps by their common hull. */
    public static void merge(List<Rect> disjoint, Rect added) {
        Rect grown = added;
        for (int index = disjoint.size() - 1; index >= 0; index--) {
            Rect other = disjoint.get(index);
            if (other.contains(grown)) {
                return;
            }
            if (other.overlaps(grown)) {
                grown = grown.hull(disjoint.remove(index));
                index = disjoint.size();
            }
        }
        disjoint.add(grown);
    }
}
