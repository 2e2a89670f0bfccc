package dev.weft.trainer.job.driver;

import dev.weft.planner.Plan;
import dev.weft.planner.layout.Costs;
import dev.weft.planner.layout.Machine;
import dev.weft.trainer.job.protocol.Assignment.Seat;
import dev.weft.trainer.job.steering.Worker;
import java.util.List;

/** A plan, what it assumed, and who takes each of its places. */
record Seating(
        Plan plan, List<Machine> machines, Costs costs, List<Worker> workers, List<Seat> seats, long stateBytes) {
    long stateBytesPerNode() {
        return stateBytes / plan.layout().nodesPerReplica();
    }

    long iterationMillis() {
        return (long) (plan.seconds() * 1000);
    }
}
