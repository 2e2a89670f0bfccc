package dev.weft.planner.frame;

import dev.weft.language.Operator;
import dev.weft.language.OperatorGraph;
import dev.weft.language.Slot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/** Unrolls consecutive iterations into one frame, in which each reads the operators of those before it, not slots. */
final class FrameSplicer {
    private FrameSplicer() {}

    /**
     * @param kept the slots that later frames may read
     * @param drops the slots that exist before the first iteration and not after the last
     */
    static Frame of(List<Frame> iterations, Set<Slot> kept, List<Slot> drops) {
        FrameBuilder builder = new FrameBuilder();
        SequencedMap<Slot, Integer> written = new LinkedHashMap<>();
        for (int iteration = 0; iteration < iterations.size(); iteration++) {
            Frame frame = iterations.get(iteration);
            int[] ids = new int[frame.operators().size()];
            for (int id = 0; id < ids.length; id++) {
                Operator operator = frame.operators().get(id);
                ids[id] = operator instanceof Operator.Read(var _, var slot) && written.containsKey(slot)
                        ? written.get(slot)
                        : builder.add(OperatorGraph.rewired(operator, input -> ids[input]), iteration);
            }
            for (Frame.Result result : frame.results()) {
                builder.result(result, iteration, id -> ids[id]);
            }
            frame.exports().forEach((slot, id) -> written.put(slot, ids[id]));
        }
        written.keySet().retainAll(kept);
        written.forEach(builder::export);
        Frame spliced = builder.build(drops, iterations.size());
        return iterations.size() == 1
                ? spliced
                : SeparateSlots.apply(EliminateDeadOperators.apply(EliminateCommonSubexpressions.apply(spliced)));
    }
}
