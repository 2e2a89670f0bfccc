package dev.weft.trainer.job.seating;

import dev.weft.planner.Plan;
import dev.weft.planner.layout.Costs;
import dev.weft.planner.layout.Machine;
import dev.weft.trainer.job.protocol.Assignment.Seat;
import dev.weft.trainer.job.steering.Worker;
import java.util.List;
import java.util.stream.IntStream;

/** A plan, what it assumed, and who takes each of its places. */
public record Seating(
        Plan plan, List<Machine> machines, Costs costs, List<Worker> workers, List<Seat> seats, long stateBytes) {
    private static final double EPOCH_SECONDS = 3;
    private static final double EPOCH_ITERATIONS = 0.3;
    private static final double MARGIN = 5;

    /** What a new epoch costs, to commit, drain the pipeline and load, when an iteration takes this long. */
    static double epochSeconds(double iterationSeconds) {
        return EPOCH_SECONDS + EPOCH_ITERATIONS * iterationSeconds;
    }

    /** For a gain that is only a guess, which must therefore be several times the cost. */
    boolean repaysAnEpoch(double secondsGained) {
        return secondsGained > MARGIN * epochSeconds(plan.seconds());
    }

    Machine machine(int place) {
        return machines.get(plan.layout().machines().get(place));
    }

    /** The same nodes in the same places, with other shares. */
    Seating with(Plan other, List<Machine> assumed) {
        List<Seat> resized = IntStream.range(0, seats.size())
                .mapToObj(place -> new Seat(
                        seats.get(place).node(),
                        other.estimate().nodes().get(place).memoryBytes()))
                .toList();
        return new Seating(other, assumed, costs, workers, resized, stateBytes);
    }

    public long stateBytesPerNode() {
        return stateBytes / plan.layout().nodesPerReplica();
    }

    public long iterationMillis() {
        return (long) (plan.seconds() * 1000);
    }
}
