package dev.weft.planner.layout;

import dev.weft.planner.layout.Tiler.Share;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evens out a running layout by shifting the borders between its tiles. Every tile keeps its node and its neighbours, so
 * little has to move, and whatever the cost model misjudges about a place stays with the node that was measured in it.
 */
public final class TileRebalancer {
    private static final int ROUNDS = 40;
    private static final double DAMPING = 0.7;

    /** What a node's tiles cost it now. The arithmetic is proportional to their area, and the traffic to the length of their edges. */
    public record Cost(double computeSeconds, double networkSeconds) {
        public double seconds() {
            return computeSeconds + networkSeconds;
        }
    }

    private record Extent(double[] areas, double[] edges) {}

    private record Grid(Layout.Home home, Rect whole, List<List<Share>> strips) {
        static Grid of(Layout.Home home) {
            Map<Span, List<Share>> strips = new LinkedHashMap<>();
            for (Tile tile : home.tiles()) {
                strips.computeIfAbsent(tile.rect().cols(), _ -> new ArrayList<>())
                        .add(new Share(tile.node(), tile.rect().elements()));
            }
            return new Grid(home, Tile.hull(home.tiles()), List.copyOf(strips.values()));
        }

        List<List<Share>> scaled(double[] scales) {
            return strips.stream()
                    .map(strip -> strip.stream()
                            .map(share -> new Share(share.node(), share.weight() * scales[share.node()]))
                            .toList())
                    .toList();
        }
    }

    private TileRebalancer() {}

    /**
     * Returns the same arrangement of tiles, with borders at which all nodes should take about the same time.
     *
     * @param costs one entry for each node; where there are replicas, only the last replica's entries are used
     */
    public static Layout evenOut(Layout layout, List<Cost> costs) {
        List<Grid> grids = layout.homes().stream().map(Grid::of).toList();
        double[] scales = scales(grids, costs);
        return recut(layout, grid -> grid.scaled(scales));
    }

    /** Hands a node's tiles to the others of their grids, and closes the gap in the places. The layout must have no replicas. */
    public static Layout without(Layout layout, int node) {
        List<Integer> machines = new ArrayList<>(layout.machines());
        machines.remove(node);
        return recut(layout.withMachines(machines), grid -> {
            List<List<Share>> strips = grid.strips.stream()
                    .map(strip -> strip.stream()
                            .filter(share -> share.node() != node)
                            .map(share ->
                                    new Share(share.node() > node ? share.node() - 1 : share.node(), share.weight()))
                            .toList())
                    .filter(strip -> !strip.isEmpty())
                    .toList();
            return strips.isEmpty() ? List.of(List.of(new Share(Math.max(0, node - 1), 1))) : strips;
        });
    }

    /** Gives a machine a new last place, and a tile beside each of a node's. The layout must have no replicas. */
    public static Layout withTwin(Layout layout, int node, int machine) {
        List<Integer> machines = new ArrayList<>(layout.machines());
        machines.add(machine);
        return recut(
                layout.withMachines(machines),
                grid -> grid.strips.stream()
                        .map(strip -> strip.stream()
                                .flatMap(share -> share.node() == node
                                        ? Stream.of(share, new Share(layout.nodeCount(), share.weight()))
                                        : Stream.of(share))
                                .toList())
                        .toList());
    }

    /** Gives each of two nodes the tiles of the other. */
    public static Layout exchanged(Layout layout, int one, int other) {
        return renumbered(layout, node -> node == one ? other : node == other ? one : node);
    }

    /** Gives a machine a new last place, and all of a node's tiles. The layout must have no replicas. */
    public static Layout handedOver(Layout layout, int node, int machine) {
        List<Integer> machines = new ArrayList<>(layout.machines());
        machines.add(machine);
        return exchanged(layout.withMachines(machines), node, layout.nodeCount());
    }

    /** Closes the places that have no tiles. The layout must have no replicas. */
    public static Layout withoutIdle(Layout layout) {
        List<Integer> kept = IntStream.range(0, layout.nodeCount())
                .filter(layout::hasTiles)
                .boxed()
                .toList();
        return renumbered(layout, kept::indexOf)
                .withMachines(kept.stream().map(layout.machines()::get).toList());
    }

    private static Layout renumbered(Layout layout, IntUnaryOperator places) {
        return layout.withHomes(layout.homes().stream()
                .map(home -> new Layout.Home(
                        home.slot(),
                        home.tiles().stream()
                                .map(tile -> new Tile(tile.rect(), places.applyAsInt(tile.node())))
                                .toList(),
                        home.linedUp()))
                .toList());
    }

    private static Layout recut(Layout layout, Function<Grid, List<List<Share>>> strips) {
        return layout.withHomes(layout.homes().stream()
                .map(Grid::of)
                .map(grid -> new Layout.Home(
                        grid.home.slot(),
                        Tiler.cut(
                                grid.whole,
                                strips.apply(grid),
                                (length, weights) ->
                                        deal(length, weights, layout.grain().tile())),
                        grid.home.linedUp()))
                .toList());
    }

    /**
     * Divides a length into spans of whole blocks, in proportion to the weights. Each span gets at least one block, so that its node keeps
     * working and its speed stays known. Each further block goes to the span that it overloads least.
     */
    private static List<Span> deal(int length, List<Double> weights, int block) {
        int[] blocks = new int[weights.size()];
        Arrays.fill(blocks, 1);
        int lacking = Math.ceilDiv(length, block) * block - length;
        IntToDoubleFunction loadWithAnother = index ->
                ((blocks[index] + 1.0) * block - (index == blocks.length - 1 ? lacking : 0)) / weights.get(index);
        PriorityQueue<Integer> next = new PriorityQueue<>(Comparator.comparingDouble(loadWithAnother::applyAsDouble));
        IntStream.range(0, blocks.length).forEach(next::add);
        for (int dealt = blocks.length; dealt < Math.ceilDiv(length, block); dealt++) {
            int index = next.remove();
            blocks[index]++;
            next.add(index);
        }
        List<Span> spans = new ArrayList<>();
        for (int count : blocks) {
            int from = spans.isEmpty() ? 0 : spans.getLast().to();
            spans.add(new Span(from, (int) Math.min(length, from + (long) count * block)));
        }
        return spans;
    }

    /**
     * Finds the factor by which each node's share should change. Work passes from one matrix to the next through the
     * nodes that serve both.
     */
    private static double[] scales(List<Grid> grids, List<Cost> costs) {
        double[] scales = new double[costs.size()];
        Arrays.fill(scales, 1);
        Extent before = extent(grids, scales);
        double[] best = scales.clone();
        double bestSeconds = Double.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            double[] seconds = seconds(costs, before, extent(grids, scales));
            var summary = Arrays.stream(seconds).filter(time -> time > 0).summaryStatistics();
            // A matrix that cannot be helped sets the pace either way, but the others must still be evened out.
            if (summary.getMax() <= 1.001 * bestSeconds) {
                bestSeconds = Math.min(bestSeconds, summary.getMax());
                best = scales.clone();
            }
            for (int node = 0; node < scales.length; node++) {
                scales[node] *= seconds[node] > 0 ? Math.pow(summary.getAverage() / seconds[node], DAMPING) : 1;
            }
        }
        return best;
    }

    private static double[] seconds(List<Cost> costs, Extent before, Extent after) {
        double[] seconds = new double[costs.size()];
        for (int node = 0; node < seconds.length; node++) {
            if (before.areas[node] > 0) {
                seconds[node] = costs.get(node).computeSeconds() * after.areas[node] / before.areas[node]
                        + costs.get(node).networkSeconds() * after.edges[node] / before.edges[node];
            }
        }
        return seconds;
    }

    private static Extent extent(List<Grid> grids, double[] scales) {
        Extent extent = new Extent(new double[scales.length], new double[scales.length]);
        for (Grid grid : grids) {
            List<List<Share>> strips = grid.scaled(scales);
            double all = strips.stream().mapToDouble(Tiler::weight).sum();
            for (List<Share> strip : strips) {
                double weight = Tiler.weight(strip);
                double width = grid.whole.cols().length() * weight / all;
                for (Share share : strip) {
                    double height = grid.whole.rows().length() * share.weight() / weight;
                    extent.areas[share.node()] += height * width;
                    extent.edges[share.node()] += height + Tiler.ROW_CUT_PRICE * width;
                }
            }
        }
        return extent;
    }
}
