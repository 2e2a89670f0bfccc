package dev.weft.planner.schedule;

import dev.weft.language.Slot;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.TaskPosition;
import dev.weft.planner.task.View;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Summation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntPredicate;

/** A frame without operators, in which slots pass from one tiling to another. Only what changes hands travels. */
final class TileMoves {
    private final SequencedMap<Slot, Integer> exports = new LinkedHashMap<>();
    private final TaskList tasks;

    TileMoves(IntPredicate nodes) {
        this.tasks = new TaskList(nodes, 0);
        tasks.enter(new TaskPosition(0, 0, -1, 0, 0, false));
    }

    void add(Slot slot, List<Tile> from, List<Tile> to) {
        int before = tasks.newValue();
        for (Tile old : from) {
            tasks.add(
                    new Work.Import(slot),
                    old.node(),
                    Granularity.ONCE,
                    List.of(),
                    new View(before, old.rect(), false));
        }
        int after = tasks.newValue();
        for (Tile tile : to) {
            for (Tile old : from) {
                if (old.rect().overlaps(tile.rect())) {
                    View part = new View(before, old.rect().intersect(tile.rect()), false);
                    tasks.pass(part, old.node(), after, tile.node(), Optional.empty(), Summation.FLOAT32_BITS);
                }
            }
            tasks.addReader(new Work.Export(slot), tile.node(), new View(after, tile.rect(), false));
        }
        exports.put(slot, after);
    }

    Schedule schedule() {
        return new Schedule(new Frame(List.of(), List.of(), List.of(), exports, List.of(), 0), tasks.tasks());
    }
}
