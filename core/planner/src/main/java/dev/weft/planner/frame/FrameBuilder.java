package dev.weft.planner.frame;

import dev.weft.language.Cancellation;
import dev.weft.language.Operator;
import dev.weft.language.OperatorGraph;
import dev.weft.language.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntUnaryOperator;

/** Collects a frame's operators, results and exports. */
final class FrameBuilder {
    private final List<Operator> operators = new ArrayList<>();
    private final List<Integer> iterations = new ArrayList<>();
    private final List<Frame.Result> results = new ArrayList<>();
    private final SequencedMap<Slot, Integer> exports = new LinkedHashMap<>();

    /** Gives the position, in the new frame, of what takes the place of an operator. */
    interface Replacement {
        /**
         * @param id its position in the old frame
         * @param operator with its inputs already replaced
         */
        int of(FrameBuilder builder, int id, Operator operator);
    }

    /** The frame with each operator replaced, in order. */
    static Frame rewrite(Frame frame, Replacement replacement) {
        FrameBuilder builder = new FrameBuilder();
        int[] ids = new int[frame.operators().size()];
        for (int id = 0; id < ids.length; id++) {
            Cancellation.pass();
            ids[id] = replacement.of(
                    builder, id, OperatorGraph.rewired(frame.operators().get(id), input -> ids[input]));
        }
        frame.results().forEach(result -> builder.result(result, 0, id -> ids[id]));
        frame.exports().forEach((slot, id) -> builder.export(slot, ids[id]));
        return builder.build(frame.drops(), frame.completes());
    }

    /** The operators whose values leave the frame. */
    static BitSet outputs(Frame frame) {
        BitSet outputs = new BitSet();
        frame.results().forEach(result -> outputs.set(result.operator()));
        frame.exports().values().forEach(outputs::set);
        return outputs;
    }

    int add(Operator operator, int iteration) {
        operators.add(operator);
        iterations.add(iteration);
        return operators.size() - 1;
    }

    Operator get(int id) {
        return operators.get(id);
    }

    /** Adds a result like the given one, so many iterations later. */
    void result(Frame.Result result, int shift, IntUnaryOperator ids) {
        int iteration = result.iteration() + shift;
        int operator = ids.applyAsInt(result.operator());
        results.add(
                switch (result) {
                    case Frame.State state -> new Frame.State(iteration, operator, state.slot());
                    case Frame.Loss _ -> new Frame.Loss(iteration, operator);
                    case Frame.Scatter scatter ->
                        new Frame.Scatter(iteration, operator, scatter.update(), scatter.operand());
                });
    }

    void export(Slot slot, int operator) {
        exports.put(slot, operator);
    }

    Frame build(List<Slot> drops, int completes) {
        return new Frame(
                List.copyOf(operators),
                List.copyOf(iterations),
                List.copyOf(results),
                Collections.unmodifiableSequencedMap(exports),
                List.copyOf(drops),
                completes);
    }
}
