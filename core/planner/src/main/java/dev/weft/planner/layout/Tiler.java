package dev.weft.planner.layout;

import dev.weft.language.Shape;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

    /** About what a node's traffic takes, as a share of its arithmetic. */
    private static final double TRAFFIC_SHARE = 0.7;

    /** What each border of another strip that falls within a tile adds to the price of its traffic, by cutting its messages. */
    private static final double RAGGED_PRICE = 0.1;

    public record Share(int node, double weight) {}

    private Tiler() {}

    /** Cuts a matrix into tiles. A node whose share rounds to no block gets no tile. */
    public static List<Tile> tile(Shape shape, List<Share> shares, int block) {
        return cut(shape, strips(shares, stripCount(shape, shares.size(), block)), block);
    }

    /**
     * Cuts a matrix whose tiles are only a few blocks wide. Among the grids of about the usual shape, it takes the one that leaves the least
     * over. Borders that line up from strip to strip count as better.
     */
    public static List<Tile> tileCoarsely(Shape shape, List<Share> shares, int block) {
        int usual = stripCount(shape, shares.size(), block);
        int leeway = Math.ceilDiv(usual, 5);
        return IntStream.rangeClosed(Math.max(1, usual - leeway), Math.min(shares.size(), usual + leeway))
                .mapToObj(count -> strips(shares, count))
                .flatMap(strips -> Stream.of(strips, linedUp(strips)))
                .map(strips -> cut(shape, strips, block))
                .min(Comparator.comparingInt((List<Tile> tiles) -> -tiles.size())
                        .thenComparingDouble(tiles -> price(shape, shares, tiles)))
                .orElseThrow();
    }

    /** The time of a grid's busiest node, as a multiple of the arithmetic that it would have in a perfect one. */
    private static double price(Shape shape, List<Share> shares, List<Tile> tiles) {
        Map<Integer, Long> areas = new HashMap<>();
        double edges = 0;
        for (Tile tile : tiles) {
            areas.put(tile.node(), tile.rect().elements());
            edges += tile.rect().rows().length()
                    + ROW_CUT_PRICE * tile.rect().cols().length();
        }
        double elements = shape.whole().elements();
        double fullest = shares.stream()
                .mapToDouble(share -> areas.getOrDefault(share.node(), 0L) / share.weight())
                .max()
                .orElseThrow();
        long strips = tiles.stream().map(tile -> tile.rect().cols()).distinct().count();
        long borders =
                tiles.stream().map(tile -> tile.rect().rows().from()).distinct().count();
        double raggedness = (double) borders * strips / tiles.size() - 1;
        double traffic =
                edges / (2 * Math.sqrt(ROW_CUT_PRICE * elements * shares.size())) * (1 + RAGGED_PRICE * raggedness);
        return fullest * weight(shares) / elements + TRAFFIC_SHARE * traffic;
    }

    /** Evens out the shares within each strip, so that strips with equally many are cut at the same rows. */
    private static List<List<Share>> linedUp(List<List<Share>> strips) {
        return strips.stream()
                .map(strip -> {
                    double mean = weight(strip) / strip.size();
                    return strip.stream()
                            .map(share -> new Share(share.node(), mean))
                            .toList();
                })
                .toList();
    }

    private static List<Tile> cut(Shape shape, List<List<Share>> strips, int block) {
        return cut(shape.whole(), strips, (length, weights) -> divide(length, weights, block));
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
