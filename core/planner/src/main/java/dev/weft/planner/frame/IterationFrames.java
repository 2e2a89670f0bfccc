package dev.weft.planner.frame;

import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import java.util.List;
import java.util.Set;

/** A step as optimised frames of one iteration: one for the start of a run of such steps, and one for the rest of it. */
record IterationFrames(Frame first, Frame later, Set<Slot> hoisted) {
    /** @param repeats whether the step comes more than once in a row, so that hoisting pays */
    static IterationFrames of(Step step, boolean repeats, int run) {
        Frame frame = tidy(GateOnActivation.apply(InlineNumbers.apply(unoptimised(step))));
        // Hoisting comes before fusion, which would bury invariant work in operators that vary.
        HoistInvariants hoisting =
                repeats ? HoistInvariants.apply(frame, run) : new HoistInvariants(frame, frame, Set.of());
        Frame first = finish(hoisting.first());
        return new IterationFrames(
                first, hoisting.slots().isEmpty() ? first : finish(hoisting.later()), hoisting.slots());
    }

    static Frame unoptimised(Step step) {
        FrameBuilder builder = new FrameBuilder();
        step.operators().forEach(operator -> builder.add(operator, 0));
        step.result().ifPresent(loss -> builder.result(new Frame.Loss(0, loss), 0, id -> id));
        for (KeyedUpdate update : step.updates()) {
            for (int operand = 0; operand < update.operands().size(); operand++) {
                builder.result(
                        new Frame.Scatter(0, update.operands().get(operand).operator(), update, operand), 0, id -> id);
            }
        }
        step.state().forEach((slot, operator) -> {
            builder.result(new Frame.State(0, operator, slot), 0, id -> id);
            if (!(step.operators().get(operator) instanceof Operator.Read read
                    && read.slot().equals(slot))) {
                builder.export(slot, operator);
            }
        });
        return builder.build(List.of(), 1);
    }

    private static Frame finish(Frame frame) {
        return SeparateSlots.apply(tidy(FuseElementwise.apply(frame)));
    }

    private static Frame tidy(Frame frame) {
        return EliminateDeadOperators.apply(EliminateCommonSubexpressions.apply(frame));
    }
}
