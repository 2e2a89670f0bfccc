package dev.weft.language;

import java.util.List;
import java.util.OptionalInt;
import java.util.SequencedMap;

/**
 * One iteration, as a pure function from the previous version and a batch to the next version.
 *
 * @param operators each after its inputs
 * @param state every slot of the next version, and the operator that fills it; a slot that does not change is filled
 *     by its own {@link Operator.Read}
 * @param result the 1 x 1 loss of a training step, or the predictions of a scoring step
 * @param updates what it does to the keyed tables, whose slots are not in {@code state}
 */
public record Step(
        List<Operator> operators, SequencedMap<Slot, Integer> state, OptionalInt result, List<KeyedUpdate> updates) {
    public Step(List<Operator> operators, SequencedMap<Slot, Integer> state, OptionalInt result) {
        this(operators, state, result, List.of());
    }
}
