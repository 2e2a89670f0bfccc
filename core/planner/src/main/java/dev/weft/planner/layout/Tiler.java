package dev.weft.planner.layout;

import dev.weft.language.Shape;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Cuts a matrix into one rectangle of whole blocks for each node, with areas in proportion to the nodes' shares: first
 * into strips of columns, then each strip into rows. Traffic grows with the rectangles' edges, so they are near square.
 */
public final class Tiler {
    /**
     * How much more a cut between rows costs than one between columns. It sends dense partial sums forward and sparse
     * errors back, whereas a cut between columns sends only sparse values both ways.
     */
    static final double ROW_CUT_PRICE = 1.5;

    public record Share(int node, double weight) {}

    private Tiler() {}

    /** Cuts a matrix into tiles. A node whose share rounds to no block gets no tile. */
    public static List<Tile> tile(Shape shape, List<Share> shares, int block) {
        return cut(
                shape.whole(),
                strips(shares, stripCount(shape, shares.size(), block)),
                (length, weights) -> divide(length, weights, block));
    }

    /** Cuts a matrix into a grid of equal tiles, for the nodes from one on. */
    static List<Tile> grid(Shape shape, int rows, int cols, int firstNode, int block) {
        List<Share> shares = IntStream.range(0, rows * cols)
                .mapToObj(node -> new Share(firstNode + node, 1))
                .toList();
        return cut(shape.whole(), strips(shares, cols), (length, weights) -> divide(length, weights, block));
    }

    /** @param divide cuts a length into one span for each weight */
    static List<Tile> cut(Rect whole, List<List<Share>> strips, BiFunction<Integer, List<Double>, List<Span>> divide) {
        List<Span> widths = divide.apply(
                whole.cols().length(), strips.stream().map(Tiler::weight).toList());
        List<Tile> tiles = new ArrayList<>();
        for (int strip = 0; strip < strips.size(); strip++) {
            List<Share> members = strips.get(strip);
            List<Span> heights = divide.apply(
                    whole.rows().length(), members.stream().map(Share::weight).toList());
            for (int member = 0; member < members.size(); member++) {
                Rect rect = new Rect(heights.get(member), widths.get(strip));
                if (rect.elements() > 0) {
                    tiles.add(new Tile(rect, members.get(member).node()));
                }
            }
        }
        return tiles;
    }

    private static int stripCount(Shape shape, int nodes, int block) {
        long ideal = Math.round(Math.sqrt(ROW_CUT_PRICE * nodes * shape.cols() / shape.rows()));
        int most = Math.min(nodes, Math.ceilDiv(shape.cols(), block));
        int least = Math.min(most, Math.ceilDiv(nodes, Math.ceilDiv(shape.rows(), block)));
        return Math.clamp(ideal, least, most);
    }

    /**
     * Deals the shares to strips. Strips with one member more go to the end whose share is smaller, so that no strip is
     * a sliver.
     */
    private static List<List<Share>> strips(List<Share> shares, int count) {
        boolean fullerFirst = shares.getFirst().weight() < shares.getLast().weight();
        int extra = shares.size() % count;
        List<List<Share>> strips = new ArrayList<>();
        int from = 0;
        for (int strip = 0; strip < count; strip++) {
            boolean fuller = fullerFirst ? strip < extra : strip >= count - extra;
            int to = from + shares.size() / count + (fuller ? 1 : 0);
            strips.add(shares.subList(from, to));
            from = to;
        }
        return strips;
    }

    static double weight(List<Share> shares) {
        return shares.stream().mapToDouble(Share::weight).sum();
    }

    private static List<Span> divide(int length, List<Double> weights, int block) {
        double total = weights.stream().mapToDouble(Double::doubleValue).sum();
        List<Span> spans = new ArrayList<>();
        double sum = 0;
        int from = 0;
        for (int index = 0; index < weights.size(); index++) {
            sum += weights.get(index);
            long rounded = Math.round(sum / total * length / block) * block;
            int to = index == weights.size() - 1 ? length : Math.clamp(rounded, from, length);
            spans.add(new Span(from, to));
            from = to;
        }
        return spans;
    }
}
