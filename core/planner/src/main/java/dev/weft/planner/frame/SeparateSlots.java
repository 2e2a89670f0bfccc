package dev.weft.planner.frame;

import dev.weft.language.Operator;
import dev.weft.language.OperatorGraph;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Gives each slot that changes an operator of its own, which computes and is not batched. A slot can then be placed
 * anywhere without regard for any other. This undoes the sharing of, say, equal initial zeros.
 */
final class SeparateSlots {
    private record Filling(int operator, Slot slot) {}

    private SeparateSlots() {}

    static Frame apply(Frame frame) {
        Map<Integer, Set<Slot>> filled = new HashMap<>();
        for (Frame.Result result : frame.results()) {
            if (result instanceof Frame.State(var _, int operator, Slot slot)) {
                filled.computeIfAbsent(operator, _ -> new LinkedHashSet<>()).add(slot);
            }
        }
        frame.exports()
                .forEach((slot, operator) -> filled.computeIfAbsent(operator, _ -> new LinkedHashSet<>())
                        .add(slot));

        FrameBuilder builder = new FrameBuilder();
        Map<Filling, Integer> owners = new HashMap<>();
        int[] ids = new int[frame.operators().size()];
        for (int id = 0; id < ids.length; id++) {
            Operator operator = OperatorGraph.rewired(frame.operators().get(id), input -> ids[input]);
            int iteration = frame.iterations().get(id);
            ids[id] = builder.add(operator, iteration);
            boolean free =
                    !(operator instanceof Operator.Read) && !operator.shape().batched();
            for (Slot slot : filled.getOrDefault(id, Set.of())) {
                boolean unchanged =
                        operator instanceof Operator.Read read && read.slot().equals(slot);
                owners.put(
                        new Filling(id, slot),
                        free || unchanged ? ids[id] : builder.add(duplicate(operator, ids[id]), iteration));
                free = false;
            }
        }
        for (Frame.Result result : frame.results()) {
            builder.result(
                    result,
                    0,
                    id -> result instanceof Frame.State state ? owners.get(new Filling(id, state.slot())) : ids[id]);
        }
        frame.exports().forEach((slot, id) -> builder.export(slot, owners.get(new Filling(id, slot))));
        return builder.build(frame.drops(), frame.completes());
    }

    /**
     * Makes a second operator with the same value. What is made from nothing is made again where it is wanted, rather
     * than sent there.
     */
    private static Operator duplicate(Operator operator, int id) {
        return operator instanceof Operator.Apply && operator.inputs().isEmpty()
                ? operator
                : FormulaBuilder.copyOf(
                        id, new Shape(operator.shape().rows(), operator.shape().cols(), false));
    }
}
