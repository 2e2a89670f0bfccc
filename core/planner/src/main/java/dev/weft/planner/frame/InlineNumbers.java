package dev.weft.planner.frame;

import dev.weft.language.Operator;
import dev.weft.tensor.Formula;

/**
 * Puts a number that fills a matrix, such as a schedule's learning rate, into the formulas that read it. It works on
 * frames of one iteration only.
 */
final class InlineNumbers {
    private InlineNumbers() {}

    static Frame apply(Frame frame) {
        return FrameBuilder.rewrite(frame, (builder, _, operator) -> {
            Operator result = operator;
            for (int input : operator.inputs()) {
                if (result instanceof Operator.Apply consumer
                        && builder.get(input) instanceof Operator.Apply producer
                        && (producer.formula() instanceof Formula.Constant
                                || producer.formula() instanceof Formula.Parameter)) {
                    result = FormulaBuilder.inline(consumer, input, producer);
                }
            }
            return builder.add(result, 0);
        });
    }
}
