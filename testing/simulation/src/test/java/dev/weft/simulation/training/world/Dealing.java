package dev.weft.simulation.training.world;

import dev.weft.executor.BlockExecutor;
import dev.weft.executor.Deal;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.training.job.layout.AttemptLayout;
import java.util.Optional;

/** Stand-ins that have a driver deal turns at random. By itself it deals them only in jobs that are too large to simulate often. */
public final class Dealing {
    private Dealing() {}

    public static Optional<TurnWeights> dealTurns(AttemptLayout attemptLayout) {
        World world = World.current();
        int nodes = attemptLayout.assignment().workers().size();
        return world.random.nextInt(4) == 0
                ? Optional.empty()
                : Optional.of(new TurnWeights(
                        world.random.ints(nodes, 1, TurnWeights.MAX + 1).boxed().toList()));
    }

    public static void deal(BlockExecutor.Running run, Deal deal) {
        World world = World.current();
        if (!world.ignoresDeals || world.random.nextInt(20) > 0) {
            run.deal(deal);
        }
    }
}
