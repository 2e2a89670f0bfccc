package dev.weft.planner.layout;

import dev.weft.language.Operator;
import dev.weft.language.Step;
import dev.weft.planner.layout.Layout.Home;
import dev.weft.planner.layout.Tiler.Share;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Cuts a job's weights anew for a forward pass. Scoring adds its sums in order, so they cross each cut between rows as floats, and a grid
 * that suits training moves twice the bytes that narrow strips of columns do. The price is that nodes read a part of their tiles from their
 * peers' files. See journal/starts-and-ends.md.
 */
public final class ShortChains {
    private static final int CHAIN_MAX = 3;

    /** What a layer's input takes on a link, as a share of a sum. Half of the inputs are zeros. */
    private static final double FLOAT_INPUT = 1.0 / 2;

    private static final double INTEGER_INPUT = 1.0 / 6;

    /** The job's own tiles need no further connections, and no reads from peers. */
    private static final double GAIN_MIN = 1.25;

    /** Narrow strips are coarse, and the largest sets the pace of the arithmetic. */
    private static final double GROWTH_MAX = 4.0 / 3;

    private ShortChains() {}

    /** The layout by which a job's nodes pass so many rows through a step that scores. */
    public static Layout of(Layout layout, Step scoring, int rows) {
        List<Operator> operators = scoring.operators();
        Map<Rect, Double> inputPrices = new HashMap<>();
        for (Operator operator : operators) {
            if (operator instanceof Operator.Product product
                    && Anchor.streamsRows(product, operators)
                    && !product.transposeRight()) {
                inputPrices.merge(
                        operators.get(product.right()).shape().whole(),
                        product.summation().quantizes() ? INTEGER_INPUT : FLOAT_INPUT,
                        Math::max);
            }
        }
        Map<Home, List<Share>> crews = crews(layout);
        List<Home> homes = new ArrayList<>();
        for (Home home : layout.homes()) {
            Double inputPrice = inputPrices.get(Tile.hull(home.tiles()));
            List<Share> crew = crews.get(home);
            homes.add(
                    inputPrice == null || crew == null
                            ? home
                            : cheapest(home, crew, layout.grain(), inputPrice, rows / layout.replicas()));
        }
        return layout.withHomes(homes);
    }

    /**
     * Gives each node to the matrix of which it has most, since even a sliver of a strip needs all of a layer's input. They are in the order of
     * their columns, so that their new tiles overlap their old ones.
     */
    private static Map<Home, List<Share>> crews(Layout layout) {
        long[] total = new long[layout.nodeCount()];
        Map<Integer, Tile> largest = new HashMap<>();
        Map<Integer, Home> chosen = new HashMap<>();
        for (Home home : layout.homes()) {
            for (Tile tile : home.tiles()) {
                total[tile.node()] += tile.rect().elements();
                Tile before = largest.get(tile.node());
                if (before == null || before.rect().elements() < tile.rect().elements()) {
                    largest.put(tile.node(), tile);
                    chosen.put(tile.node(), home);
                }
            }
        }
        Map<Home, List<Share>> crews = new HashMap<>();
        largest.values().stream()
                .sorted(Comparator.<Tile>comparingInt(tile -> tile.rect().cols().from())
                        .thenComparingInt(tile -> tile.rect().rows().from()))
                .forEach(tile -> crews.computeIfAbsent(chosen.get(tile.node()), _ -> new ArrayList<>())
                        .add(new Share(tile.node(), total[tile.node()])));
        return crews;
    }

    private static Home cheapest(Home home, List<Share> crew, Grain grain, double inputPrice, int rows) {
        Home best = home;
        double toBeat = busiest(home.tiles(), home, inputPrice, rows) / GAIN_MIN;
        for (int chain = 1; chain <= CHAIN_MAX; chain++) {
            List<Tile> tiles =
                    Tiler.inStrips(Tile.hull(home.tiles()), crew, Math.ceilDiv(crew.size(), chain), grain.tile());
            double moved = busiest(tiles, home, inputPrice, rows);
            if (moved < toBeat && largest(tiles) <= GROWTH_MAX * largest(home.tiles())) {
                best = new Home(home.slot(), tiles);
                toBeat = moved;
            }
        }
        return best;
    }

    /** The most floats that a node receives and sends. It passes on as many inputs as it gets, and serves as many weights as it fetches. */
    private static double busiest(List<Tile> tiles, Home saved, double inputPrice, int rows) {
        int terms = Tile.hull(tiles).rows().to();
        double most = 0;
        for (Tile tile : tiles) {
            Rect rect = tile.rect();
            int cuts = (rect.rows().from() > 0 ? 1 : 0) + (rect.rows().to() < terms ? 1 : 0);
            long atHand = saved.tiles().stream()
                    .filter(own -> own.node() == tile.node() && own.rect().overlaps(rect))
                    .mapToLong(own -> own.rect().intersect(rect).elements())
                    .sum();
            double forARow = 2 * inputPrice * rect.rows().length() + cuts * rect.cols().length();
            most = Math.max(most, rows * forARow + 2.0 * (rect.elements() - atHand));
        }
        return most;
    }

    private static long largest(List<Tile> tiles) {
        return tiles.stream().mapToLong(tile -> tile.rect().elements()).max().orElseThrow();
    }
}
