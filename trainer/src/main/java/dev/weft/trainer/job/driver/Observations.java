package dev.weft.trainer.job.driver;

import dev.weft.planner.layout.Machine;
import dev.weft.trainer.exec.Profile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Gathers the profiles of an epoch's nodes, and notices when a few of them have long held up the rest. */
final class Observations {
    /** The first iterations of an epoch wait for tiles, batches, connections and the compiler. */
    private static final int WARM_UP_ITERATIONS = 2;

    private static final double WINDOW_SECONDS_MIN = 6;

    /**
     * @param machines those that were offered to the planner, with the speeds that they have shown
     * @param slowestSeconds an iteration's time on the slowest node that was slow in two windows running
     */
    record Finding(List<Machine> machines, double slowestSeconds) {}

    private final Seating seating;
    private final Map<String, Integer> places = new HashMap<>();
    private final Profile[] warm;
    private final Profile[] windowStart;
    private final Profile[] latest;
    private List<NodeProfile> previousWindow = List.of();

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
        List<NodeProfile> earlier = previousWindow;
        previousWindow = IntStream.range(0, latest.length)
                .mapToObj(each -> describe(each, latest[each].since(windowStart[each])))
                .toList();
        System.arraycopy(latest, 0, windowStart, 0, latest.length);
        return earlier.isEmpty() ? Optional.empty() : Optional.of(compare(earlier, previousWindow));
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

    private Finding compare(List<NodeProfile> earlier, List<NodeProfile> later) {
        List<Machine> machines = new ArrayList<>(seating.machines());
        double slowest = 0;
        for (int place = 0; place < later.size(); place++) {
            double before = earlier.get(place).neededSeconds();
            double now = later.get(place).neededSeconds();
            slowest = Math.max(slowest, Math.min(before, now));
            double expected = later.get(place).expected().busySeconds();
            if (expected > 0) {
                int index = seating.plan().layout().machines().get(place);
                Machine machine = machines.get(index);
                // Too little work for a node costs its share; too much costs everyone's. So a slowing counts in full.
                double needed = Math.max(now, (before + now) / 2);
                machines.set(
                        index,
                        new Machine(machine.flops() * expected / needed, machine.cores(), machine.memoryBytes()));
            }
        }
        return new Finding(machines, slowest);
    }

    private NodeProfile describe(int place, Profile profile) {
        return new NodeProfile(
                seating.seats().get(place).node().address(),
                seating.machines()
                        .get(seating.plan().layout().machines().get(place))
                        .flops(),
                seating.plan().estimate().nodes().get(place),
                profile);
    }
}
