package dev.weft.simulation.training.world;

import dev.weft.executor.RunSpec;
import dev.weft.language.Slot;
import dev.weft.planner.Planner;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.schedule.FrameScheduler;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the nodes of one attempt share through their links: no iteration ends anywhere until all have begun it. */
final class Gang {
    final Map<Slot, List<Tile>> tiles;
    final ToyEngine.Share[] members;
    private final Map<Long, Integer> begun = new HashMap<>();

    Gang(RunSpec spec) {
        tiles = new FrameScheduler(spec.layout(), Planner.steadyIteration(spec.program()), _ -> false)
                .resume(spec.program(), 0);
        members = new ToyEngine.Share[spec.peers().size()];
    }

    void forgetTheDead() {
        Arrays.setAll(members, node -> members[node] == null || members[node].isDead() ? null : members[node]);
    }

    void begin(long iteration) {
        begun.merge(iteration, 1, Integer::sum);
    }

    boolean hasBegun(long iteration) {
        return begun.get(iteration) == members.length;
    }
}
