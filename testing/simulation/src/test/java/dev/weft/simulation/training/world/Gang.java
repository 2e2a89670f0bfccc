package dev.weft.simulation.training.world;

import dev.weft.executor.FrozenVersion;
import dev.weft.executor.RunSpec;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.planner.Planner;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.planner.schedule.FrameScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the nodes of one attempt share through their links: no iteration ends anywhere until all have begun it. */
final class Gang {
    final List<ToyEngine.Share> members = new ArrayList<>();
    private final Program program;
    private final Map<Layout, Map<Slot, List<Tile>>> tiles = new HashMap<>();
    private final Map<Long, Integer> begun = new HashMap<>();
    private final Map<Long, TurnWeights> turns = new HashMap<>();
    private final Map<Long, List<FrozenVersion.Tile>> handedOver = new HashMap<>();

    Gang(RunSpec spec) {
        program = spec.program();
    }

    void growTo(int size) {
        members.addAll(Collections.nCopies(Math.max(0, size - members.size()), null));
    }

    Map<Slot, List<Tile>> tilesOf(Layout layout) {
        return tiles.computeIfAbsent(
                layout,
                _ -> new FrameScheduler(layout, Planner.steadyIteration(program), _ -> false).resume(program, 0));
    }

    /** The tiles that the nodes had before an iteration at which others join. */
    List<FrozenVersion.Tile> handedOverAt(long iteration) {
        return handedOver.computeIfAbsent(iteration, _ -> new ArrayList<>());
    }

    /** The turns of the first node that began an iteration, which may be this one. */
    TurnWeights turnsOf(long iteration, TurnWeights own) {
        return turns.computeIfAbsent(iteration, _ -> own);
    }

    void forgetTheDead() {
        members.replaceAll(member -> member == null || member.isDead() ? null : member);
    }

    void begin(long iteration) {
        begun.merge(iteration, 1, Integer::sum);
    }

    boolean hasBegun(long iteration, int nodes) {
        return begun.get(iteration) == nodes;
    }
}
