package dev.weft.training.job.layout;

import dev.weft.executor.RunProfile;
import dev.weft.planner.Plan;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.TurnWeights;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Deals the turns of the next iterations by what the nodes showed in their last. Adding up sums and sending out the results is about half
 * of a node's traffic and needs no weight, so it can leave a node whose links are slow just now. See journal/turns-and-grids.md.
 */
public final class TurnDealer {
    /** The share of a node's traffic that comes and goes with its turns, if it has the usual number. */
    private static final double MOVABLE = 0.5;

    /** Each deal costs every node a new schedule, which takes one core about 30 ms. */
    private static final double ITERATION_SECONDS_MIN = 0.3;

    /** How much of what was known before still counts after a report. */
    private static final double MEMORY = 0.4;

    /** The share of the links' work that their own threads do. It counts as busy time only while the compute threads have work too. */
    private static final double IN_LINK_THREADS = 0.5;

    /** The seconds that a node has lately taken for an operation of its products, with all that goes with it, and for a byte. */
    private record Prices(double flop, double bytes) {}

    private final Set<Integer> warm = new HashSet<>();
    private final Map<Integer, Prices> prices = new HashMap<>();
    private boolean hasNews;

    /** @param lately what a node did in its latest iterations. Its first report includes its start, and says nothing */
    public synchronized void add(int place, RunProfile lately) {
        if (warm.add(place)) {
            return;
        }
        IterationTime time = IterationTime.of(place, 0, lately);
        double bytes = (double) (lately.bytesSent() + lately.bytesReceived()) / lately.iterations();
        double links = Math.max(0, time.links()) / (1 - IN_LINK_THREADS * time.waiting() / time.seconds());
        if (bytes > 0 && time.gigaflops() > 0 && !time.shifted()) {
            var shown = new Prices(time.arithmetic() / (1e9 * time.gigaflops()), links / bytes);
            prices.merge(
                    place,
                    shown,
                    (old, now) -> new Prices(
                            MEMORY * old.flop + (1 - MEMORY) * now.flop,
                            MEMORY * old.bytes + (1 - MEMORY) * now.bytes));
            hasNews = true;
        }
    }

    /** The weights with which all nodes would be busy for equally long, as far as turns can bring that about. */
    public synchronized Optional<TurnWeights> deal(Plan plan) {
        List<NodeLoad> loads = plan.estimate().nodes();
        if (!hasNews || !isWorthDealing(plan) || 2 * prices.size() <= loads.size()) {
            return Optional.empty();
        }
        hasNews = false;
        double[] fixed = new double[loads.size()];
        double[] movable = new double[loads.size()];
        prices.forEach((place, price) -> {
            double links = price.bytes * loads.get(place).bytesMoved();
            movable[place] = MOVABLE * links;
            fixed[place] = price.flop * loads.get(place).flops() + links - movable[place];
        });
        double[] even = prices.keySet().stream()
                .mapToDouble(place -> fixed[place] + movable[place])
                .sorted()
                .toArray();
        double aim = even[even.length / 2];
        return Optional.of(new TurnWeights(IntStream.range(0, loads.size())
                .mapToObj(place -> movable[place] > 0
                        ? Math.clamp(
                                Math.round(TurnWeights.USUAL * (aim - fixed[place]) / movable[place]),
                                1,
                                TurnWeights.MAX)
                        : TurnWeights.USUAL)
                .toList()));
    }

    /** In ragged grids a node shares its turns with its whole strip, and dealing them gained nothing. */
    private static boolean isWorthDealing(Plan plan) {
        return plan.seconds() >= ITERATION_SECONDS_MIN && plan.layout().linedUp();
    }
}
