package dev.weft.planner;

import dev.weft.algebra.Program;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.Frames;
import dev.weft.planner.layout.Costs;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Lineup;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Workload;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Lays a program out over machines. It is a pure function, and nothing it decides changes a bit of the result. */
public final class Planner {
    private Planner() {}

    /**
     * @param machines all that may be used; {@link Geometry#nodes} or the model's size says how many are
     * @throws ModelTooLargeException if no layout fits in their memory
     */
    public static Plan plan(Program program, Geometry geometry, List<Machine> machines, Costs costs) {
        return search(program, geometry, machines, costs, Optional.empty());
    }

    /**
     * Evens out a layout that is running. Its nodes keep their places, because a node's measured speed includes
     * whatever the cost model misjudges about its place.
     *
     * @param machines the same as before, with the speeds that they have shown
     */
    public static Plan rebalance(
            Program program, Geometry geometry, List<Machine> machines, Costs costs, Lineup lineup) {
        return search(program, geometry, machines, costs, Optional.of(lineup));
    }

    private static Plan search(
            Program program, Geometry geometry, List<Machine> machines, Costs costs, Optional<Lineup> previous) {
        Workload workload = Workload.of(program.step(program.steadyFrom()));
        return new LayoutSearch(workload, steadyIteration(program), geometry, machines, costs, previous).best();
    }

    /** The frames of one typical iteration, cut off from its neighbours. */
    public static List<Frame> steadyIteration(Program program) {
        Iterator<Frame> frames = Frames.oneIterationEach(program, program.steadyFrom());
        List<Frame> iteration = new ArrayList<>();
        do {
            iteration.add(frames.next());
        } while (iteration.getLast().completes() == 0);
        return iteration;
    }
}
