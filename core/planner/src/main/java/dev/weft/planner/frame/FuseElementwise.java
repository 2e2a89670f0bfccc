package dev.weft.planner.frame;

import dev.weft.language.Alignment;
import dev.weft.language.Operator;
import java.util.BitSet;

/**
 * Makes one pass over memory out of a chain of element-wise operators. A producer moves into its only consumer, unless
 * it is smaller, since a repeated row or column would then be computed again and again. It works on frames of one
 * iteration only.
 */
final class FuseElementwise {
    private static final int FORMULA_SIZE_MAX = 64;
    /** The most inputs of a fused operator. They are limited because all of them are in memory at once. */
    private static final int INPUTS_MAX = 6;

    private FuseElementwise() {}

    static Frame apply(Frame frame) {
        BitSet shared = FrameBuilder.outputs(frame);
        BitSet used = new BitSet();
        for (Operator operator : frame.operators()) {
            operator.inputs().stream().distinct().forEach(input -> (used.get(input) ? shared : used).set(input));
        }
        // Every operator keeps its position. The producers that were absorbed are left behind, dead.
        return FrameBuilder.rewrite(frame, (builder, _, operator) -> {
            Operator result = operator;
            for (int input : operator.inputs()) {
                if (result instanceof Operator.Apply consumer
                        && !shared.get(input)
                        && builder.get(input) instanceof Operator.Apply producer
                        && producer.alignment().equals(Alignment.NONE)
                        && producer.shape().equals(consumer.shape())) {
                    Operator.Apply fused = FormulaBuilder.inline(consumer, input, producer);
                    if (FormulaBuilder.size(fused.formula()) <= FORMULA_SIZE_MAX
                            && fused.inputs().size() <= INPUTS_MAX) {
                        result = fused;
                    }
                }
            }
            return builder.add(result, 0);
        });
    }
}
