package dev.weft.planner;

import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Geometry.Strategy;
import dev.weft.planner.layout.Grain;
import dev.weft.planner.layout.KeyedMemory;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LayoutSkeleton;
import dev.weft.planner.layout.LinedUpGrids;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.layout.StageAssigner;
import dev.weft.planner.layout.Tiler;
import dev.weft.planner.layout.Tiler.Share;
import dev.weft.tensor.wire.MatrixCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ways to line up some machines that are worth pricing, and the tiles that follow from each.
 *
 * @param fastestFirst the machines that may be used
 * @param previous nodes that are to keep their places in line, and change only their shares
 */
record LayoutCandidates(
        ArithmeticProfile workload,
        Geometry geometry,
        List<Machine> machines,
        List<Integer> fastestFirst,
        Optional<LayoutSkeleton> previous) {
    private static final int PIECE_WIDTH = 1024;
    private static final int MICRO_BATCH_DEFAULT = 128;
    private static final int GROUP_ROWS = 512;
    /** Below this much arithmetic for each node, fewer nodes may be faster. */
    private static final double NODE_SECONDS_MIN = 0.2;
    /** A memory budget counts as small below this share of the mean. */
    private static final double SMALL_BUDGET = 0.75;

    record Arrangement(Strategy strategy, int nodes, int replicas, double snap) {}

    static LayoutCandidates of(
            ArithmeticProfile workload, Geometry geometry, List<Machine> machines, Optional<LayoutSkeleton> previous) {
        List<Integer> fastestFirst = IntStream.range(0, machines.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -machines.get(index).totalFlops()))
                .toList();
        return new LayoutCandidates(workload, geometry, machines, fastestFirst, previous);
    }

    /**
     * The candidates without the machines that have much less memory than the others. The result is empty if there is
     * none, or if all must keep their places.
     */
    Optional<LayoutCandidates> withoutSmallBudgets() {
        double least = SMALL_BUDGET * budgetOf(fastestFirst) / fastestFirst.size();
        List<Integer> larger = fastestFirst.stream()
                .filter(index -> machines.get(index).memoryBytes() >= least)
                .toList();
        return previous.isEmpty() && larger.size() < fastestFirst.size()
                ? Optional.of(new LayoutCandidates(workload, geometry, machines, larger, previous))
                : Optional.empty();
    }

    boolean haveEqualBudgets() {
        long first = machines.get(fastestFirst.getFirst()).memoryBytes();
        return fastestFirst.stream().allMatch(index -> machines.get(index).memoryBytes() == first);
    }

    Set<Arrangement> all() {
        Set<Arrangement> arrangements = new LinkedHashSet<>();
        Strategy asked = previous.map(LayoutSkeleton::strategy).orElse(geometry.layout());
        for (int nodes : nodeCounts()) {
            if (asked == Strategy.AUTO || asked == Strategy.PIPELINE) {
                boolean wholeNodes = nodes >= 20 * workload.heavy().size();
                for (double snap : wholeNodes ? List.of(0.5) : List.of(0.12, 0.3, 0.5)) {
                    arrangements.add(new Arrangement(
                            Strategy.PIPELINE,
                            nodes,
                            previous.map(LayoutSkeleton::replicas).orElse(1),
                            snap));
                }
            }
            boolean few = nodes <= 32 || workload.heavy().size() < 3;
            if (asked == Strategy.GRID || (asked == Strategy.AUTO && few)) {
                arrangements.add(new Arrangement(Strategy.GRID, nodes, 1, 0));
            }
            if (asked == Strategy.DATA || (asked == Strategy.AUTO && few)) {
                int replicas = Math.clamp(workload.batchRows(), 1, nodes);
                arrangements.add(new Arrangement(Strategy.DATA, replicas, replicas, 0));
            }
            for (int replicas : List.of(2, 4)) {
                if (asked == Strategy.AUTO
                        && few
                        && nodes % replicas == 0
                        && nodes > replicas
                        && workload.batchRows() >= replicas) {
                    arrangements.add(new Arrangement(Strategy.PIPELINE, nodes, replicas, 0.12));
                }
            }
        }
        return arrangements;
    }

    private List<Integer> nodeCounts() {
        int all = fastestFirst.size();
        if (previous.isPresent()) {
            return List.of(previous.get().machines().size());
        }
        if (geometry.nodes() > 0) {
            return List.of(Math.min(geometry.nodes(), all));
        }
        double seconds =
                workload.flops() / machines.get(fastestFirst.getFirst()).totalFlops();
        if (seconds / all > NODE_SECONDS_MIN) {
            return List.of(all);
        }
        List<Integer> counts = new ArrayList<>();
        for (int nodes = 1; nodes < all; nodes *= 2) {
            counts.add(nodes);
        }
        // Leave out the node counts at which keyed tables would overflow to disk, which is slower than any number of
        // idle nodes.
        counts.removeIf(nodes -> KeyedMemory.bytesMax(budgetOf(fastestFirst.subList(0, nodes)), workload.stateBytes())
                < workload.keyedBytes());
        counts.add(all);
        return counts;
    }

    boolean mayFit(Arrangement arrangement, long bytesPerReplica) {
        return bytesPerReplica * arrangement.replicas() <= budgetOf(line(arrangement));
    }

    long budgetOf(List<Integer> chosen) {
        return chosen.stream()
                .mapToLong(index -> machines.get(index).memoryBytes())
                .sum();
    }

    /**
     * The machines in the order of the layout's nodes. Those that play the same part in different replicas are
     * neighbours in speed.
     */
    private List<Integer> line(Arrangement arrangement) {
        if (previous.isPresent()) {
            return previous.get().machines();
        }
        int replicas = arrangement.replicas();
        double[] slowestPeers = IntStream.range(0, arrangement.nodes() / replicas)
                .mapToDouble(part -> machines.get(fastestFirst.get(part * replicas + replicas - 1))
                        .totalFlops())
                .toArray();
        List<Integer> parts = StageAssigner.lineUp(workload.heavy(), slowestPeers);
        List<Integer> line = IntStream.range(0, replicas)
                .boxed()
                .flatMap(replica -> parts.stream().map(part -> fastestFirst.get(part * replicas + replica)))
                .toList();
        return replicas == 1 ? byRack(line) : line;
    }

    /** Neighbours in a line share a matrix, and so most of their traffic. Within a rack the order stays. */
    private List<Integer> byRack(List<Integer> line) {
        return line.stream()
                .sorted(Comparator.comparing(index -> machines.get(index).rack()))
                .toList();
    }

    /**
     * The layout whose grids line up, if there is one. The slowest machines are left over, or get the thin layers. The fastest get the last
     * layers, which must pass the batch on in the shortest time.
     */
    Optional<Layout> linedUp(MatrixCodec.Effort wire) {
        if (previous.isPresent() || (geometry.layout() != Strategy.AUTO && geometry.layout() != Strategy.PIPELINE)) {
            return Optional.empty();
        }
        int offered = nodeCounts().getLast();
        int block = workload.grain().inBlocksOf(geometry.block()).tile();
        return LinedUpGrids.of(workload, offered, block).flatMap(grids -> {
            int nodes = geometry.nodes() > 0 ? offered : grids.nodes();
            List<Layout.Home> homes = grids.homes(nodes - grids.nodes(), block);
            List<Integer> line = Stream.concat(
                            byRack(fastestFirst.subList(0, grids.heavyNodes()).reversed()).stream(),
                            fastestFirst.subList(grids.heavyNodes(), nodes).reversed().stream())
                    .toList();
            return Optional.of(layout(Strategy.PIPELINE, line, 1, homes, wire))
                    .filter(_ ->
                            homes.stream().mapToInt(home -> home.tiles().size()).sum() == nodes);
        });
    }

    /** The speeds of the last replica's nodes, each of which is the slowest of those that play its part. */
    double[] speeds(Arrangement arrangement) {
        return line(arrangement).stream()
                .skip(arrangement.nodes() - arrangement.nodes() / arrangement.replicas())
                .mapToDouble(index -> machines.get(index).totalFlops())
                .toArray();
    }

    Layout layout(Arrangement arrangement, double[] shares, MatrixCodec.Effort wire) {
        int replicas = arrangement.replicas();
        List<Integer> order = line(arrangement);
        int lastReplica = order.size() - shares.length;
        List<ArithmeticProfile.Load> loads = workload.heavy();
        List<Share> line = IntStream.range(0, shares.length)
                .mapToObj(part -> new Share(lastReplica + part, shares[part]))
                .toList();
        List<List<Share>> stages = arrangement.strategy() == Strategy.PIPELINE
                ? StageAssigner.pipeline(loads, line, arrangement.snap())
                : Collections.nCopies(loads.size(), line);
        Grain grain = workload.grain().inBlocksOf(geometry.block());
        List<Layout.Home> homes = IntStream.range(0, loads.size())
                .mapToObj(index -> new Layout.Home(
                        loads.get(index).slot(), Tiler.tile(loads.get(index).shape(), stages.get(index), grain.tile())))
                .toList();
        return layout(arrangement.strategy(), order, replicas, homes, wire);
    }

    private Layout layout(
            Strategy strategy, List<Integer> order, int replicas, List<Layout.Home> homes, MatrixCodec.Effort wire) {
        int microBatch = geometry.microBatch() > 0 ? geometry.microBatch() : MICRO_BATCH_DEFAULT;
        return new Layout(
                strategy,
                order,
                replicas,
                homes,
                geometry.block(),
                workload.grain().inBlocksOf(geometry.block()),
                microBatch,
                GROUP_ROWS,
                PIECE_WIDTH,
                MemoryPolicy.NONE,
                wire,
                workload.slack());
    }
}
