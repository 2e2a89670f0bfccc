package dev.weft.planner.frame;

import dev.weft.language.Operator;
import java.util.HashMap;
import java.util.Map;

/** Does equal work once, also where different iterations ask for it. */
final class EliminateCommonSubexpressions {
    private static final int ANY_ITERATION = -1;

    private record Work(Operator operator, int iteration) {}

    private EliminateCommonSubexpressions() {}

    static Frame apply(Frame frame) {
        Map<Work, Integer> done = new HashMap<>();
        return FrameBuilder.rewrite(frame, (builder, id, operator) -> {
            int iteration = frame.iterations().get(id);
            Work work = new Work(operator, FormulaBuilder.varies(operator) ? iteration : ANY_ITERATION);
            return done.computeIfAbsent(work, _ -> builder.add(operator, iteration));
        });
    }
}
