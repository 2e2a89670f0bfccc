package dev.weft.training.job.layout;

import dev.weft.executor.Retiling;
import dev.weft.planner.Plan;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.protocol.AttemptAssignment.AssignedNode;
import dev.weft.training.job.protocol.Seating;
import java.util.List;
import java.util.stream.IntStream;

/** A plan, what it assumed, and who takes each of its places. */
public record NodeAssignment(
        Plan plan,
        List<Machine> machines,
        LinkCosts costs,
        List<NodeProcessId> workers,
        List<AssignedNode> seats,
        long stateBytes) {
    private static final double ATTEMPT_SECONDS = 3;
    private static final double ATTEMPT_ITERATIONS = 0.3;
    private static final double MARGIN = 5;

    /** What a new attempt costs, to commit, drain the pipeline and load, when an iteration takes this long. */
    static double newAttemptSeconds(double iterationSeconds) {
        return ATTEMPT_SECONDS + ATTEMPT_ITERATIONS * iterationSeconds;
    }

    /** Whether a gain is worth a new attempt. The gain is only a guess, and so must be several times the cost. */
    boolean repaysAnAttempt(double secondsGained) {
        return secondsGained > MARGIN * newAttemptSeconds(plan.seconds());
    }

    Seating seating() {
        return new Seating(plan.layout(), seats.stream().map(AssignedNode::node).toList());
    }

    boolean canMoveTo(Plan next) {
        return Retiling.canFollow(plan.layout(), next.layout());
    }

    Machine machine(int place) {
        return machines.get(plan.layout().machines().get(place));
    }

    /** The same nodes in the same places, with other shares. */
    NodeAssignment with(Plan other, List<Machine> assumed) {
        List<AssignedNode> resized = IntStream.range(0, seats.size())
                .mapToObj(place -> new AssignedNode(
                        seats.get(place).node(),
                        other.estimate().nodes().get(place).memoryBytes()))
                .toList();
        return new NodeAssignment(other, assumed, costs, workers, resized, stateBytes);
    }

    public long stateBytesPerNode() {
        return stateBytes / plan.layout().nodesPerReplica();
    }

    public long iterationMillis() {
        return (long) (plan.seconds() * 1000);
    }
}
