package dev.weft.planner.frame;

import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.language.Slot;
import java.util.List;
import java.util.SequencedMap;

/**
 * A bounded piece of the unrolled program that is optimised and scheduled as one. It may span several iterations, or
 * be a part of one. Iterations count from the frame's first, so frames of the same shape are equal.
 *
 * @param operators each after its inputs; a {@link Operator.Read} sees the slots as earlier frames left them
 * @param iterations for each operator, the iteration whose batch and scalars it uses; never decreasing
 * @param results what the world outside the plan may want from this frame
 * @param exports slots that this frame fills for later frames: state, and whatever else crosses the cut
 * @param drops slots that no later frame reads
 * @param completes how many iterations end in this frame; the next frame's first iteration is that much later
 */
public record Frame(
        List<Operator> operators,
        List<Integer> iterations,
        List<Result> results,
        SequencedMap<Slot, Integer> exports,
        List<Slot> drops,
        int completes) {

    public sealed interface Result {
        int iteration();

        int operator();
    }

    /** A slot of the version that the iteration ends in. Every slot of every version is named exactly once. */
    public record State(int iteration, int operator, Slot slot) implements Result {}

    public record Loss(int iteration, int operator) implements Result {}

    /** An operand of a keyed table's update, which goes to the nodes that own the keys. */
    public record Scatter(int iteration, int operator, KeyedUpdate update, int operand) implements Result {}
}
