package dev.weft.planner.schedule;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.planner.place.KeyPlacement;
import dev.weft.planner.place.OperatorPlacement;
import dev.weft.planner.place.SlotLocations;
import dev.weft.planner.schedule.TaskGenerator.Outlet;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntPredicate;

/**
 * Schedules the frames of one run, in order. It is deterministic, so every node runs its own and they all agree, and no
 * schedule is ever sent anywhere.
 */
public final class FrameScheduler {
    private record Planned(Frame frame, Map<Slot, List<Tile>> imports, List<Outlet> outlets, Schedule schedule) {}

    private final Layout layout;
    private final IntPredicate nodes;
    private final SlotLocations slotLocations;
    private final Map<Slot, List<Tile>> slots = new LinkedHashMap<>();
    private final Map<Slot, List<Tile>> steadySlots;
    private TurnWeights turnWeights = TurnWeights.EVEN;
    private Planned last;

    /**
     * @param steady a typical iteration, whose needs settle where the light slots live
     * @param nodes those whose tasks are wanted
     */
    public FrameScheduler(Layout layout, Frame steady, IntPredicate nodes) {
        this.layout = layout;
        this.nodes = nodes;
        this.slotLocations = new SlotLocations(layout);
        advance(steady, outlets(steady, new OperatorPlacement(steady, layout, turnWeights, slotLocations, slots)));
        // Map.copyOf probes linearly, which takes quadratic time for slots that are numbered in a row.
        this.steadySlots = new HashMap<>(slots);
        slots.clear();
    }

    /** Starts from a committed version, and says which node must load which tile of it. */
    public SequencedMap<Slot, List<Tile>> resume(Program program, long version) {
        Step step = program.step(version);
        SequencedMap<Slot, List<Tile>> tiles = new LinkedHashMap<>();
        step.state().forEach((slot, operator) -> {
            Shape shape = step.operators().get(operator).shape();
            tiles.put(slot, slotLocations.settle(slot, shape, slotLocations.anywhere(shape)));
        });
        slots.putAll(tiles);
        return tiles;
    }

    /** Goes on from where the scheduler of another layout for the same nodes stopped, and says what must move first. */
    public Schedule takeOver(FrameScheduler before) {
        TileMoves moves = new TileMoves(nodes);
        before.slots.forEach((slot, from) -> {
            Rect whole = Tile.hull(from);
            List<Tile> to = slotLocations
                    .find(slot, whole)
                    .or(() -> Optional.ofNullable(steadySlots.get(slot))
                            .filter(tiles -> Tile.hull(tiles).equals(whole)))
                    .orElse(from);
            if (!to.equals(from)) {
                moves.add(slot, from, to);
            }
            slots.put(slot, to);
        });
        return moves.schedule();
    }

    /** Deals the turns of the frames to come. Every slot stays where it is. */
    public void deal(TurnWeights weights) {
        last = weights.equals(turnWeights) ? last : null;
        turnWeights = weights;
    }

    /** Schedules the next frame. A frame that repeats gets the very same schedule again. */
    public Schedule next(Frame frame) {
        Map<Slot, List<Tile>> imports = new HashMap<>();
        for (Operator operator : frame.operators()) {
            if (operator instanceof Operator.Read read && slots.containsKey(read.slot())) {
                imports.put(read.slot(), slots.get(read.slot()));
            }
        }
        if (last == null || last.frame() != frame || !last.imports().equals(imports)) {
            OperatorPlacement placement = new OperatorPlacement(frame, layout, turnWeights, slotLocations, imports);
            List<Outlet> outlets = outlets(frame, placement);
            last = new Planned(frame, imports, outlets, TaskGenerator.lower(frame, layout, placement, outlets, nodes));
        }
        advance(frame, last.outlets());
        return last.schedule();
    }

    private List<Outlet> outlets(Frame frame, OperatorPlacement placement) {
        List<Outlet> outlets = new ArrayList<>();
        for (Frame.Result result : frame.results()) {
            int id = result.operator();
            Shape shape = frame.operators().get(id).shape();
            outlets.add(
                    switch (result) {
                        case Frame.State(int iteration, var _, Slot slot) ->
                            new Outlet(
                                    new Work.Keep(slot),
                                    id,
                                    iteration,
                                    slotLocations.settle(slot, shape, placement.tiles(id)));
                        case Frame.Loss(int iteration, var _) ->
                            new Outlet(new Work.ReportLoss(), id, iteration, placement.tiles(id));
                        case Frame.Scatter(int iteration, var _, var update, int operand) ->
                            new Outlet(
                                    new Work.Scatter(update, operand),
                                    id,
                                    iteration,
                                    KeyPlacement.scatters(
                                            shape, update.operands().get(operand), layout));
                    });
        }
        frame.exports().forEach((slot, id) -> {
            List<Tile> tiles =
                    slotLocations.find(slot, frame.operators().get(id).shape()).orElseGet(() -> placement.tiles(id));
            outlets.add(new Outlet(new Work.Export(slot), id, frame.iterations().get(id), tiles));
        });
        return outlets;
    }

    private void advance(Frame frame, List<Outlet> outlets) {
        frame.drops().forEach(slots::remove);
        for (Outlet outlet : outlets) {
            if (outlet.work() instanceof Work.Export(Slot slot)) {
                slots.put(slot, outlet.tiles());
            }
        }
    }
}
