package dev.weft.training.job.layout;

import dev.weft.executor.RunProfile;
import dev.weft.executor.WorkCounters;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.control.NodeProcessId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/** Gathers what an attempt's nodes tell of their work, and foretells their speeds from it. */
public final class SpeedObservations {
    /** The first iterations of an attempt wait for tiles, batches, connections and the compiler. */
    private static final int WARM_UP_ITERATIONS = 2;

    private static final double RECENT_SECONDS = 6;
    private static final double RECENT_ITERATIONS = 0.7;
    private static final double SUDDEN_CHANGE = 0.75;
    private static final double USUAL_SECONDS = 40;
    private static final double USUAL_ITERATIONS = 3;
    private static final double LASTING_SECONDS = 12;
    private static final double LASTING_ITERATIONS = 2;

    private final Map<String, Integer> places = new HashMap<>();
    private RunProfile[] warm = {};
    private RunProfile[] latest = {};
    private final List<SpeedEstimate> estimates = new ArrayList<>();

    /** By place, the speed of each node at the moment when a shift took its last tile. */
    private final Map<Integer, Double> flopsWhenIdled = new HashMap<>();

    private NodeAssignment nodeAssignment;

    public SpeedObservations(NodeAssignment nodeAssignment) {
        retiled(nodeAssignment);
    }

    public synchronized NodeAssignment assignment() {
        return nodeAssignment;
    }

    /** Notes that the nodes have new shares, and that any in further places have joined. */
    public synchronized void retiled(NodeAssignment next) {
        Layout layout = next.plan().layout();
        for (int place : places.values()) {
            // Where grids line up, the balancer parks nodes on purpose, and gives them tiles again by itself.
            if (layout.linedUp() || layout.hasTiles(place)) {
                flopsWhenIdled.remove(place);
            } else {
                expectedFlops(place).ifPresent(flops -> flopsWhenIdled.putIfAbsent(place, flops));
            }
        }
        nodeAssignment = next;
        for (NodeProcessId worker :
                next.workers().subList(places.size(), next.workers().size())) {
            places.put(worker.id(), places.size());
            estimates.add(new SpeedEstimate());
        }
        warm = Arrays.copyOf(warm, places.size());
        latest = Arrays.copyOf(latest, places.size());
    }

    synchronized int placeOf(String node) {
        return places.get(node);
    }

    public synchronized void add(String node, Optional<RunProfile> profile, WorkCounters workCounters) {
        int place = places.get(node);
        estimates.get(place).add(workCounters, prices(place));
        latest[place] = profile.orElse(latest[place]);
        if (warm[place] == null && profile.isPresent() && profile.get().iterations() >= WARM_UP_ITERATIONS) {
            warm[place] = profile.get();
        }
    }

    /**
     * The machines that were offered to the planner, at the speeds to expect in the next iteration. Empty until most of
     * those with tiles have shown one.
     */
    public synchronized Optional<List<Machine>> forecast() {
        List<OptionalDouble> speeds = IntStream.range(0, estimates.size())
                .mapToObj(this::expectedFlops)
                .toList();
        long withTiles = IntStream.range(0, speeds.size())
                .filter(nodeAssignment.plan().layout()::hasTiles)
                .count();
        if (2 * speeds.stream().filter(OptionalDouble::isPresent).count() <= withTiles) {
            return Optional.empty();
        }
        List<Machine> machines = new ArrayList<>(nodeAssignment.machines());
        for (int place = 0; place < speeds.size(); place++) {
            Machine machine = nodeAssignment.machine(place);
            double flops = speeds.get(place).orElse(machine.flops());
            machines.set(nodeAssignment.plan().layout().machines().get(place), machine.withFlops(flops));
        }
        return Optional.of(machines);
    }

    /**
     * The speed to expect of a node. About half of a change in its speed is gone an iteration later, so the forecast
     * lies midway between its recent and its usual time. Following the recent one in full foretells no better, and
     * moves twice as many tiles.
     */
    private OptionalDouble expectedFlops(int place) {
        SpeedEstimate estimate = estimates.get(place);
        double iteration = prices(place).perIteration();
        OptionalDouble usual = estimate.flopsUpTo(USUAL_SECONDS, USUAL_ITERATIONS * iteration);
        OptionalDouble latest = estimate.flopsUpTo(RECENT_SECONDS, iteration);
        // A node that does little but serve keys may show no busy time over one span, though it does over another.
        if (estimate.flops(RECENT_SECONDS, 0).isEmpty() || latest.isEmpty() || usual.isEmpty()) {
            return OptionalDouble.empty();
        }
        double recent = latest.orElseThrow();
        // No machine's ordinary noise is this large, so something has happened to the node.
        boolean changed = recent < SUDDEN_CHANGE * usual.orElseThrow();
        return OptionalDouble.of(changed ? recent : 2 / (1 / recent + 1 / usual.orElseThrow()));
    }

    /**
     * By node id, the speeds that have lasted too long to be a burst. A node that has been without tiles for that long shows none, and keeps
     * the speed at which it lost them. Otherwise it would stay seated and idle for good, since only spares are measured again.
     */
    synchronized Map<String, Double> lastingSpeeds() {
        Map<String, Double> speeds = new HashMap<>();
        places.forEach((node, place) -> {
            SpeedEstimate estimate = estimates.get(place);
            double iteration = prices(place).perIteration();
            estimate.flops(LASTING_SECONDS, LASTING_ITERATIONS * iteration)
                    .ifPresentOrElse(
                            flops -> speeds.put(
                                    node,
                                    Math.max(
                                            flops,
                                            estimate.flopsUpTo(RECENT_SECONDS, RECENT_ITERATIONS * iteration)
                                                    .orElse(0))),
                            () -> Optional.ofNullable(flopsWhenIdled.get(place))
                                    .ifPresent(flops -> speeds.put(node, flops)));
        });
        return speeds;
    }

    private SpeedEstimate.Prices prices(int place) {
        NodeLoad load = nodeAssignment.plan().estimate().nodes().get(place);
        double flops = nodeAssignment.machine(place).flops();
        return new SpeedEstimate.Prices(
                flops * load.computeSeconds() / Math.max(1, load.flops()),
                flops * load.networkSeconds() / Math.max(1, load.bytesMoved()),
                flops * load.busySeconds());
    }

    /** The attempt so far, without its warm-up if it has got beyond that. */
    public synchronized List<NodeProfile> steady() {
        return IntStream.range(0, latest.length)
                .filter(place -> latest[place] != null)
                .mapToObj(place -> describe(
                        place,
                        warm[place] != null && latest[place].iterations() > warm[place].iterations()
                                ? latest[place].since(warm[place])
                                : latest[place]))
                .toList();
    }

    private NodeProfile describe(int place, RunProfile profile) {
        return new NodeProfile(
                place,
                nodeAssignment.seats().get(place).node().address(),
                nodeAssignment.machine(place),
                nodeAssignment.plan().estimate().nodes().get(place),
                profile);
    }
}
