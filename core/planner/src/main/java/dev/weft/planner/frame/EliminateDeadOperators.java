package dev.weft.planner.frame;

import dev.weft.language.OperatorGraph;
import java.util.BitSet;

/** Removes the operators that no result and no export needs. */
final class EliminateDeadOperators {
    private static final int GONE = -1;

    private EliminateDeadOperators() {}

    static Frame apply(Frame frame) {
        BitSet needed = OperatorGraph.needed(
                frame.operators(), FrameBuilder.outputs(frame).stream().boxed().toList());
        if (needed.cardinality() == frame.operators().size()) {
            return frame;
        }
        return FrameBuilder.rewrite(
                frame,
                (builder, id, operator) -> needed.get(id)
                        ? builder.add(operator, frame.iterations().get(id))
                        : GONE);
    }
}
