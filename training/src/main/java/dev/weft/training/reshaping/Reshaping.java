package dev.weft.training.reshaping;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.SplitMix;
import dev.weft.training.model.Model;
import dev.weft.training.source.DrawnRows;
import java.lang.foreign.Arena;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** How the state of a model under one definition follows from its state under another. Any node can compute any part of it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({@JsonSubTypes.Type(WiderNetwork.class), @JsonSubTypes.Type(RefittedNetwork.class)})
sealed interface Reshaping permits WiderNetwork, RefittedNetwork {
    /** The state that is reshaped. */
    interface OldState {
        void read(Slot slot, Rect rect, Matrix into);
    }

    Model before();

    Model after();

    /** The number of the version that is reshaped. */
    long version();

    /** Whether a matrix of the new state is written. The others are shared with the old state. */
    boolean rewrites(Slot slot);

    /** Computes a rectangle of a matrix that is written. */
    Matrix compute(Slot slot, Rect rect, OldState old, Arena arena);

    /** What a slot of a keyed table was called in the old state, unless it is new. */
    default Optional<Slot> formerly(Slot keyed) {
        return Optional.of(keyed);
    }

    /** The old state's counts, by the new state's classes. */
    default DrawnRows carried(DrawnRows drawn) {
        return drawn;
    }

    default SequencedMap<Slot, Rect> shapesOf(Model model) {
        Step step = model.program().step(version());
        SequencedMap<Slot, Rect> shapes = new LinkedHashMap<>();
        step.state()
                .forEach((slot, operator) ->
                        shapes.put(slot, step.operators().get(operator).shape().whole()));
        return shapes;
    }

    /** A number from -1 to 1 that depends on its arguments alone. */
    static float uniform(long key, int row, int col) {
        return (SplitMix.mix(key + (((long) row << Integer.SIZE) + col) * SplitMix.STEP) >> 40) * 0x1p-23f;
    }
}
