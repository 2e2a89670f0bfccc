package dev.weft.planner.layout;

import dev.weft.planner.layout.ArithmeticProfile.Load;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A pipeline in which each node has one tile, and all borders line up: those within a matrix, and each matrix's columns with the rows of
 * the next. A finished sum then goes out whole, in one message to each node that needs it, and each node can have its own share of
 * the {@link Turns}. A thin first or last layer has nodes to itself, since it has few terms but as many bytes as any other. Nodes that
 * complete no grid are left over. See journal/turns-and-grids.md.
 *
 * @param chain matrices of which each multiplies the result of the one before
 * @param parts into how many the rows of each are cut, and at last the columns of the final one
 */
public record LinedUpGrids(List<Load> chain, List<Load> heavy, List<Integer> parts) {
    /** With fewer nodes for each heavy matrix, whole tiles are too coarse. */
    private static final int NODES_PER_MATRIX_MIN = 4;

    /** The finest grids that some nodes can fill, if the program has such a chain and its nodes take turns. */
    public static Optional<LinedUpGrids> of(ArithmeticProfile workload, int nodes, int block) {
        List<Load> heavy = workload.heavy();
        if (!workload.takesTurns() || heavy.isEmpty() || nodes < NODES_PER_MATRIX_MIN * heavy.size()) {
            return Optional.empty();
        }
        List<Load> all = workload.all();
        int first = all.indexOf(heavy.getFirst());
        int end = all.indexOf(heavy.getLast()) + 1;
        if (end - first != heavy.size() || !IntStream.range(first + 1, end).allMatch(index -> follows(all, index))) {
            return Optional.empty();
        }
        List<Load> chain = all.subList(follows(all, first) ? first - 1 : first, follows(all, end) ? end + 1 : end);
        LinedUpGrids best = new LinedUpGrids(chain, heavy, Collections.nCopies(chain.size() + 1, 1));
        for (Optional<LinedUpGrids> finer = best.finer(block);
                finer.isPresent() && finer.get().nodes() <= nodes;
                finer = finer.get().finer(block)) {
            best = finer.get().largestTile(block) < best.largestTile(block) ? finer.get() : best;
        }
        return Optional.of(best);
    }

    private static boolean follows(List<Load> loads, int index) {
        return index > 0
                && index < loads.size()
                && loads.get(index - 1).shape().cols()
                        == loads.get(index).shape().rows();
    }

    /** Cuts one side once more: the longer side of the largest tile. Of equals it takes the last, since later layers have less time. */
    private Optional<LinedUpGrids> finer(int block) {
        int largest = heavyPlaces()
                .boxed()
                .max(Comparator.<Integer>comparingDouble(this::meanArea).thenComparing(index -> index))
                .orElseThrow();
        int side = meanLength(largest) > meanLength(largest + 1) ? largest : largest + 1;
        List<Integer> more = new ArrayList<>(parts);
        more.set(side, parts.get(side) + 1);
        return more.get(side) <= length(side) / block
                ? Optional.of(new LinedUpGrids(chain, heavy, more))
                : Optional.empty();
    }

    private long largestTile(int block) {
        return heavyPlaces()
                .boxed()
                .flatMap(index -> tiles(index, 0, 0, block).stream())
                .mapToLong(tile -> tile.rect().elements())
                .max()
                .orElseThrow();
    }

    private IntStream heavyPlaces() {
        int first = chain.indexOf(heavy.getFirst());
        return IntStream.range(first, first + heavy.size());
    }

    private IntStream thinPlaces() {
        return IntStream.of(0, chain.size() - 1).distinct().filter(index -> !heavy.contains(chain.get(index)));
    }

    private int length(int side) {
        return side < chain.size()
                ? chain.get(side).shape().rows()
                : chain.getLast().shape().cols();
    }

    private double meanLength(int side) {
        return (double) length(side) / parts.get(side);
    }

    private double meanArea(int index) {
        return meanLength(index) * meanLength(index + 1);
    }

    private int nodesOf(int index) {
        return parts.get(index) * parts.get(index + 1);
    }

    public int nodes() {
        return IntStream.range(0, chain.size()).map(this::nodesOf).sum();
    }

    /** How many nodes hold the heavy matrices. They have the first places. */
    public int heavyNodes() {
        return heavyPlaces().map(this::nodesOf).sum();
    }

    /** @param further nodes that must be used too. They share a thin first layer, and get nothing if there is none */
    public List<Layout.Home> homes(int further, int block) {
        List<Layout.Home> homes = new ArrayList<>();
        int node = 0;
        for (int index : IntStream.concat(heavyPlaces(), thinPlaces()).toArray()) {
            int more = index == 0 && !heavy.contains(chain.getFirst()) ? further : 0;
            homes.add(new Layout.Home(chain.get(index).slot(), tiles(index, more, node, block), true));
            node += nodesOf(index) + more;
        }
        return homes;
    }

    private List<Tile> tiles(int index, int moreColumns, int firstNode, int block) {
        return Tiler.grid(
                chain.get(index).shape(), parts.get(index), parts.get(index + 1) + moreColumns, firstNode, block);
    }
}
