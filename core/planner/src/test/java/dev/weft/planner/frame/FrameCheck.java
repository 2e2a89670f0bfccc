package dev.weft.planner.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.Interpreter;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.planner.frame.cut.Cutter;
import dev.weft.planner.frame.cut.DependencyGraph;
import dev.weft.tensor.Matrix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Runs a program as steps and as frames, and checks that the frames keep their contract and give the same bits. */
final class FrameCheck {
    private static final Slot LOSS = new Slot("the loss", List.of());

    private FrameCheck() {}

    static void assertSameBits(Program program, Cutter cutter, int firstIteration, int lastIteration) {
        List<Map<Slot, List<Integer>>> expected = new ArrayList<>();
        Map<Slot, Matrix> state = Map.of();
        Map<Slot, Matrix> slots = new HashMap<>();
        for (int iteration = 0; iteration <= lastIteration; iteration++) {
            int now = iteration;
            Interpreter.Outcome outcome = Interpreter.run(program.step(now), now, state::get, part -> batch(part, now));
            state = outcome.state();
            expected.add(new HashMap<>());
            state.forEach((slot, matrix) -> expected.getLast().put(slot, bits(matrix)));
            outcome.result().ifPresent(loss -> expected.getLast().put(LOSS, bits(loss)));
            if (iteration == firstIteration - 1) {
                slots.putAll(state);
            }
        }

        Map<Integer, Map<Slot, List<Integer>>> actual = new HashMap<>();
        Iterator<Frame> frames = Frames.from(program, firstIteration, cutter);
        for (int base = firstIteration; base <= lastIteration; ) {
            Frame frame = frames.next();
            run(frame, base, slots, actual);
            for (int ended = base; ended < base + frame.completes() && ended <= lastIteration; ended++) {
                assertThat(actual.getOrDefault(ended, Map.of()))
                        .as("iteration %d", ended)
                        .isEqualTo(expected.get(ended));
            }
            base += frame.completes();
            if (frame.completes() > 0
                    && slots.keySet().stream().noneMatch(slot -> slot.family().equals("$cut"))
                    && base > lastIteration) {
                assertNothingLeaks(program, base, slots);
            }
        }
    }

    /** Rivals may be in the middle of later iterations, so this allows the slots of a few versions. */
    private static void assertNothingLeaks(Program program, int base, Map<Slot, Matrix> slots) {
        assertThat(slots.keySet())
                .allMatch(slot -> slot.family().equals("$hoisted")
                        || IntStream.range(base - 1, base + 3)
                                .anyMatch(
                                        version -> program.step(version).state().containsKey(slot)));
    }

    private static void run(
            Frame frame, int base, Map<Slot, Matrix> slots, Map<Integer, Map<Slot, List<Integer>>> results) {
        assertThat(frame.iterations()).isSorted().allMatch(iteration -> iteration >= 0);
        assertThat(frame.exports().values())
                .doesNotHaveDuplicates()
                .allMatch(id -> DependencyGraph.computes(frame.operators().get(id)));
        Matrix[] values = new Matrix[frame.operators().size()];
        for (int id = 0; id < values.length; id++) {
            int iteration = base + frame.iterations().get(id);
            values[id] = new Interpreter(slots::get, part -> batch(part, iteration))
                    .evaluate(frame.operators().get(id), iteration, input -> values[input]);
        }
        for (Frame.Result result : frame.results()) {
            Slot slot = result instanceof Frame.State state ? state.slot() : LOSS;
            Map<Slot, List<Integer>> named = results.computeIfAbsent(base + result.iteration(), _ -> new HashMap<>());
            assertThat(named.put(slot, bits(values[result.operator()])))
                    .as("%s is named once", slot)
                    .isNull();
        }
        frame.exports().forEach((slot, id) -> slots.put(slot, values[id]));
        frame.drops()
                .forEach(slot ->
                        assertThat(slots.remove(slot)).as("dropped %s", slot).isNotNull());
    }

    private static Matrix batch(Operator.BatchPart part, int iteration) {
        Matrix matrix = Matrix.zeros(5, Math.max(1, 3 - part.ordinal()));
        Random random = new Random(31L * iteration + part.ordinal());
        for (int element = 0; element < matrix.rows() * matrix.cols(); element++) {
            float value = part == Operator.BatchPart.FEATURES ? (float) random.nextGaussian() : random.nextFloat();
            matrix.set(element / matrix.cols(), element % matrix.cols(), value);
        }
        return matrix;
    }

    private static List<Integer> bits(Matrix matrix) {
        List<Integer> bits = new ArrayList<>(List.of(matrix.rows()));
        for (int element = 0; element < matrix.rows() * matrix.cols(); element++) {
            float value = matrix.get(element / matrix.cols(), element % matrix.cols());
            assertThat(value).as("a comparison of NaNs would prove nothing").isNotNaN();
            bits.add(Float.floatToRawIntBits(value));
        }
        return bits;
    }
}
