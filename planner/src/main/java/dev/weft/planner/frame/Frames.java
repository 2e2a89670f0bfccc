package dev.weft.planner.frame;

import dev.weft.algebra.Program;
import dev.weft.algebra.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Cuts the unrolled program into an endless sequence of frames. */
public final class Frames {
    private Frames() {}

    public static Iterator<Frame> from(Program program, long firstIteration) {
        return oneIterationEach(program, firstIteration);
    }

    /** No frame spans more than one iteration. */
    public static Iterator<Frame> oneIterationEach(Program program, long firstIteration) {
        return new Iterator<>() {
            private long iteration = firstIteration;
            private Step step;
            private Frame frame;

            @Override
            public boolean hasNext() {
                return true;
            }

            @Override
            public Frame next() {
                Step next = program.step(iteration++);
                frame = next == step ? frame : frameOf(next);
                step = next;
                return frame;
            }
        };
    }

    private static Frame frameOf(Step step) {
        List<Frame.Result> results = new ArrayList<>();
        step.state().forEach((slot, operator) -> results.add(new Frame.State(0, operator, slot)));
        step.result().ifPresent(operator -> results.add(new Frame.Loss(0, operator)));
        return new Frame(
                step.operators(), Collections.nCopies(step.operators().size(), 0), results, step.state(), List.of(), 1);
    }
}
