package dev.weft.trainer.job.driver;

import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.Machine;
import dev.weft.trainer.exec.Profile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Gathers the profiles of an epoch's nodes, and notices when a few of them have long held up the rest. */
final class Observations {
    /** The first iterations of an epoch wait for tiles, batches, connections and the compiler. */
    private static final int WARM_UP_ITERATIONS = 2;

    private static final double WINDOW_SECONDS_MIN = 6;
    private static final int WINDOWS_TO_TRUST = 5;
    private static final int WINDOWS_REMEMBERED = 12;
    private static final double CHANGED = 1.2;
    private static final double LINK_FACTOR_MAX = 1.6;

    /**
     * @param machines those that were offered to the planner, with the speeds that they have shown
     * @param slowestSeconds an iteration's time on the slowest node, bursts aside
     */
    record Finding(List<Machine> machines, double slowestSeconds) {}

    private final Seating seating;
    private final Map<String, Integer> places = new HashMap<>();
    private final Profile[] warm;
    private final Profile[] windowStart;
    private final Profile[] latest;
    private final List<List<NodeProfile>> windows = new ArrayList<>();

    Observations(Seating seating) {
        this.seating = seating;
        seating.workers().forEach(worker -> places.put(worker.id(), places.size()));
        warm = new Profile[places.size()];
        windowStart = new Profile[places.size()];
        latest = new Profile[places.size()];
    }

    /** Returns a finding whenever this closes a window for all nodes, except for the first. */
    Optional<Finding> add(String node, Profile profile) {
        int place = places.get(node);
        latest[place] = profile;
        if (warm[place] == null && profile.iterations() >= WARM_UP_ITERATIONS) {
            warm[place] = profile;
            windowStart[place] = profile;
        }
        if (!IntStream.range(0, latest.length).allMatch(this::hasFullWindow)) {
            return Optional.empty();
        }
        windows.add(IntStream.range(0, latest.length)
                .mapToObj(each -> describe(each, latest[each].since(windowStart[each])))
                .toList());
        System.arraycopy(latest, 0, windowStart, 0, latest.length);
        if (windows.size() > WINDOWS_REMEMBERED) {
            windows.removeFirst();
        }
        return windows.size() < 2 ? Optional.empty() : Optional.of(judge());
    }

    /** The epoch so far, without its warm-up if it has got beyond that. */
    List<NodeProfile> steady() {
        return IntStream.range(0, latest.length)
                .filter(place -> latest[place] != null)
                .mapToObj(place -> describe(
                        place,
                        warm[place] != null && latest[place].iterations() > warm[place].iterations()
                                ? latest[place].since(warm[place])
                                : latest[place]))
                .toList();
    }

    private boolean hasFullWindow(int place) {
        return windowStart[place] != null
                && latest[place].elapsedSeconds() - windowStart[place].elapsedSeconds() >= WINDOW_SECONDS_MIN;
    }

    private Finding judge() {
        List<Machine> machines = new ArrayList<>(seating.machines());
        double slowest = 0;
        for (int place = 0; place < latest.length; place++) {
            List<NodeProfile> history = history(place);
            // A new plan is priced on every node's bad days, so the present one must be too, or it always looks better.
            double needed = bad(history, NodeProfile::neededSeconds);
            slowest = Math.max(slowest, Math.min(needed, history.getLast().neededSeconds()));
            machines.set(seating.plan().layout().machines().get(place), shown(history));
        }
        return new Finding(windows.size() < WINDOWS_REMEMBERED ? withoutLuck(machines) : machines, slowest);
    }

    /**
     * A node is often fast only while its neighbour on the same core is idle. Too little work for it costs its share,
     * and too much costs everyone's, so it counts as no better than typical until it has been so for long.
     */
    private List<Machine> withoutLuck(List<Machine> machines) {
        List<Machine> seated =
                seating.plan().layout().machines().stream().map(machines::get).toList();
        double flops = median(seated, Machine::flops);
        double linkSeconds = median(seated, machine -> machine.linkSeconds(1));
        return machines.stream()
                .map(machine -> {
                    double own = Math.min(machine.flops(), flops);
                    return new Machine(
                            own,
                            machine.cores(),
                            machine.memoryBytes(),
                            own * Math.max(machine.linkSeconds(1), linkSeconds));
                })
                .toList();
    }

    private static double median(List<Machine> machines, ToDoubleFunction<Machine> value) {
        return machines.stream().mapToDouble(value).sorted().toArray()[machines.size() / 2];
    }

    /** A node's windows since it last changed for good. One slow window is a neighbour's burst; two are a new speed. */
    private List<NodeProfile> history(int place) {
        List<NodeProfile> all =
                windows.stream().map(window -> window.get(place)).toList();
        List<NodeProfile> recent = all.subList(all.size() - 2, all.size());
        double usual = mean(all, NodeProfile::neededSeconds);
        return recent.stream().allMatch(window -> window.neededSeconds() > CHANGED * usual) ? recent : all;
    }

    /** The machine for which the cost model would have been right. Time lost to anything but kernels is split by cause. */
    private static Machine shown(List<NodeProfile> history) {
        Machine assumed = history.getLast().machine();
        NodeLoad expected = history.getLast().expected();
        double compute = bad(history, NodeProfile::computeSeconds);
        double other = bad(history, NodeProfile::otherSeconds);
        if (expected.computeSeconds() == 0 || compute == 0) {
            return assumed;
        }
        // Links that seem dearer than they can be mean that something else has the core, which slows the kernels too.
        double typicalLinks = expected.networkSeconds() / assumed.linkFactor() * compute / expected.computeSeconds();
        double links = Math.min(other, LINK_FACTOR_MAX * typicalLinks);
        double slowdown = (compute + other - links) / expected.computeSeconds();
        double linkFactor = links > 0
                ? assumed.linkFactor() * links / (expected.networkSeconds() * slowdown)
                : assumed.linkFactor();
        return new Machine(assumed.flops() / slowdown, assumed.cores(), assumed.memoryBytes(), linkFactor);
    }

    /** An iteration lasts as long as its slowest node, so what counts is a node's bad days, not its mean. */
    private static double bad(List<NodeProfile> history, ToDoubleFunction<NodeProfile> value) {
        if (history.size() < WINDOWS_TO_TRUST) {
            // Among so few, the upper quartile would be one burst.
            return mean(history, value);
        }
        return history.stream().mapToDouble(value).sorted().toArray()[history.size() * 3 / 4];
    }

    private static double mean(List<NodeProfile> history, ToDoubleFunction<NodeProfile> value) {
        return history.stream().mapToDouble(value).average().orElseThrow();
    }

    private NodeProfile describe(int place, Profile profile) {
        return new NodeProfile(
                seating.seats().get(place).node().address(),
                seating.machines().get(seating.plan().layout().machines().get(place)),
                seating.plan().estimate().nodes().get(place),
                profile);
    }
}
