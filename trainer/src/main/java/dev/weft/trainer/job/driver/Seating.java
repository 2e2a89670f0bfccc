package dev.weft.trainer.job.driver;

import dev.weft.planner.Plan;
import dev.weft.planner.layout.Costs;
import dev.weft.planner.layout.Machine;
import dev.weft.trainer.job.protocol.Assignment.Seat;
import dev.weft.trainer.job.steering.Worker;
import java.util.List;
import java.util.stream.IntStream;

/** A plan, what it assumed, and who takes each of its places. */
record Seating(
        Plan plan, List<Machine> machines, Costs costs, List<Worker> workers, List<Seat> seats, long stateBytes) {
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

    long stateBytesPerNode() {
        return stateBytes / plan.layout().nodesPerReplica();
    }

    long iterationMillis() {
        return (long) (plan.seconds() * 1000);
    }
}
