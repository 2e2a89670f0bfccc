package dev.weft.planner.frame;

import dev.weft.language.Operator;
import dev.weft.language.Slot;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Moves loop-invariant work out of an iteration: whatever would be the same if the iteration were repeated. The first
 * iteration of a run of equal ones computes it and leaves it in slots for the others. Those slots are in no version,
 * since a restart begins a new run.
 *
 * @param first the iteration for the start of a run
 * @param later the iteration for the rest of it
 */
record HoistInvariants(Frame first, Frame later, Set<Slot> slots) {
    private static final String FAMILY = "$hoisted";

    /** @param run tells this run's slots from those of other runs */
    static HoistInvariants apply(Frame iteration, int run) {
        BitSet hoisted = frontier(iteration, invariants(iteration));
        if (hoisted.isEmpty()) {
            return new HoistInvariants(iteration, iteration, Set.of());
        }
        SequencedMap<Slot, Integer> exports = new LinkedHashMap<>(iteration.exports());
        hoisted.stream().forEach(id -> exports.put(slot(run, id), id));
        Frame first = new Frame(
                iteration.operators(),
                iteration.iterations(),
                iteration.results(),
                Collections.unmodifiableSequencedMap(exports),
                iteration.drops(),
                iteration.completes());
        Frame later = FrameBuilder.rewrite(
                iteration,
                (builder, id, operator) -> builder.add(
                        hoisted.get(id) ? new Operator.Read(operator.shape(), slot(run, id)) : operator, 0));
        return new HoistInvariants(
                first,
                EliminateDeadOperators.apply(later),
                hoisted.stream().mapToObj(id -> slot(run, id)).collect(Collectors.toSet()));
    }

    private static BitSet invariants(Frame iteration) {
        BitSet invariants = new BitSet();
        for (int id = 0; id < iteration.operators().size(); id++) {
            Operator operator = iteration.operators().get(id);
            invariants.set(
                    id,
                    operator instanceof Operator.Read(var _, var slot)
                            ? !iteration.exports().containsKey(slot)
                            : !FormulaBuilder.varies(operator)
                                    && operator.inputs().stream().allMatch(invariants::get));
        }
        return invariants;
    }

    /** The computed invariants that something else needs. */
    private static BitSet frontier(Frame iteration, BitSet invariants) {
        BitSet frontier = FrameBuilder.outputs(iteration);
        for (int id = invariants.nextClearBit(0);
                id < iteration.operators().size();
                id = invariants.nextClearBit(id + 1)) {
            iteration.operators().get(id).inputs().forEach(frontier::set);
        }
        frontier.and(invariants);
        for (int id = frontier.nextSetBit(0); id >= 0; id = frontier.nextSetBit(id + 1)) {
            frontier.set(id, !(iteration.operators().get(id) instanceof Operator.Read));
        }
        return frontier;
    }

    private static Slot slot(int run, int id) {
        return new Slot(FAMILY, List.of(run, id));
    }
}
