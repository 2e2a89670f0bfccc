package dev.weft.language.unroll;

import dev.weft.language.ExtraInputs;
import dev.weft.language.KeyedTable;
import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.language.OperatorGraph;
import dev.weft.language.ProgramException;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.language.syntax.TextPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Takes the matrices that have an axis over all keys out of a program's steps. In the text they are matrices like any
 * other. Here a product with a sparse input becomes a {@link Operator.Lookup}, a product with its transpose becomes an
 * operand of a {@link KeyedUpdate}, and the element-wise work from there to the state becomes that update's rule.
 */
final class KeyedLowering {
    private static final String USES =
            "a sparse input can only be multiplied by state that has key_space rows, or be transposed and multiplied by a table with a row for each example";

    private final ExtraInputs inputs;
    private final List<KeyedTable> tables;

    /**
     * @param steps by iteration, with their keyed operators; among them iteration 0, and the ends of every range
     * @param positions where a family is defined for an iteration
     * @throws ProgramException if some keyed state would need a pass over all keys
     */
    KeyedLowering(SortedMap<Long, Step> steps, ExtraInputs inputs, BiFunction<String, Long, TextPosition> positions) {
        this.inputs = inputs;
        Step first = steps.get(0L);
        List<Set<Slot>> groups = new ArrayList<>();
        keyedState(first).forEach((slot, id) -> {
            if (!closure(first, id, _ -> true).stream()
                    .mapToObj(first.operators()::get)
                    .allMatch(KeyedLowering::isInitial)) {
                throw refusal(
                        positions,
                        slot,
                        0,
                        "has key_space rows, so it must start from zero_blocks, random_blocks or element-wise work on them");
            }
            groups.add(new HashSet<>(Set.of(slot)));
        });
        steps.forEach((iteration, step) -> step.state().forEach((slot, id) -> {
            Operator operator = step.operators().get(id);
            if (operator.shape().cols() == Shape.KEY_SPACE
                    || operator instanceof Operator.Transpose
                            && operator.shape().keyed()) {
                throw refusal(positions, slot, iteration, "cannot be kept for a later iteration: " + USES);
            }
        }));
        Map<Slot, Set<Integer>> scatteredBy = new HashMap<>();
        steps.tailMap(1L)
                .forEach((iteration, step) -> changedState(step).forEach((slot, id) -> {
                    Set<Slot> together = new HashSet<>(Set.of(slot));
                    Set<Integer> scatters = new HashSet<>();
                    rule(step, id).stream().mapToObj(step.operators()::get).forEach(operator -> {
                        if (operator instanceof Operator.Read(var shape, var read) && shape.keyed()) {
                            together.add(read);
                        } else if (operator instanceof Operator.Product product
                                && product.shape().keyed()) {
                            scatters.add(inputOf(step.operators().get(product.left())));
                        }
                    });
                    if (!first.state().keySet().containsAll(together)
                            || step.operators().get(id) instanceof Operator.Read) {
                        throw refusal(
                                positions,
                                slot,
                                iteration,
                                "has key_space rows, so it must be defined at iteration 0, and be read no more than one iteration later");
                    }
                    if (scatters.isEmpty()) {
                        throw refusal(
                                positions,
                                slot,
                                iteration,
                                "would change the rows of all keys; join it to a scattered sum, so that it changes only those that the batch has");
                    }
                    scatteredBy.computeIfAbsent(slot, _ -> new HashSet<>()).addAll(scatters);
                    merge(groups, together);
                }));
        tables = groups.stream()
                .map(group -> table(first, group, scatteredBy, inputs))
                .sorted(Comparator.comparing(table -> table.slots().getFirst().toString()))
                .toList();
    }

    List<KeyedTable> tables() {
        return tables;
    }

    /** What is wrong with the use of keys in a definition, whose operators are the graph's from some position on. */
    static Optional<String> misuse(OperatorGraph graph, int from) {
        for (int id = from; id < graph.size(); id++) {
            Operator operator = graph.get(id);
            List<Operator> inputs = operator.inputs().stream().map(graph::get).toList();
            if (operator instanceof Operator.Product product && isSparseInput(inputs.getFirst())) {
                Operator right = inputs.getLast();
                boolean scatters = right.shape().batched() && !isSparseInput(right);
                if (product.transposeRight()
                        || !(product.transposeLeft() ? scatters : right instanceof Operator.Read)) {
                    return Optional.of(USES);
                }
            } else if (inputs.stream().anyMatch(KeyedLowering::isSparseInput)) {
                return Optional.of(USES);
            } else if (operator.shape().cols() == Shape.KEY_SPACE && !isSparseInput(operator)) {
                return Optional.of("key_space can be the number of a table's rows, but not of its columns");
            } else if (inputs.stream().anyMatch(input -> input.shape().keyed()) && !treatsRowsApart(operator)) {
                return Optional.of(
                        "this would combine the rows of all keys; a table with key_space rows allows only element-wise work, and sums and maxima within a row");
            }
        }
        return Optional.empty();
    }

    /** The same step without any operator that has an axis over all keys. */
    Step split(Step step) {
        if (tables.isEmpty()) {
            return step;
        }
        OperatorGraph graph = new OperatorGraph();
        int[] ids = addWithLookups(step.operators(), graph);
        SequencedMap<Slot, Integer> state = new LinkedHashMap<>(step.state());
        state.keySet().removeAll(keyedState(step).keySet());
        List<KeyedUpdate> updates =
                tables.stream().flatMap(table -> update(table, step).stream()).toList();

        List<Integer> roots = new ArrayList<>(state.values());
        step.result().ifPresent(roots::add);
        updates.forEach(update -> update.operands().forEach(operand -> roots.add(operand.operator())));
        OperatorGraph.Extract extract =
                graph.extract(roots.stream().map(id -> ids[id]).toList());
        IntUnaryOperator moved = id -> extract.ids().applyAsInt(ids[id]);
        state.replaceAll((_, id) -> moved.applyAsInt(id));
        return new Step(
                extract.operators(),
                Collections.unmodifiableSequencedMap(state),
                step.result().stream().map(moved).findFirst(),
                updates.stream().map(update -> rewired(update, moved)).toList());
    }

    /** The position of each operator of a graph in a step that was split from it. One that the step lacks gets a position beyond its end. */
    int[] positionsIn(Step step, OperatorGraph whole) {
        OperatorGraph graph = new OperatorGraph();
        step.operators().forEach(graph::add);
        List<Operator> operators =
                IntStream.range(0, whole.size()).mapToObj(whole::get).toList();
        int[] ids = addWithLookups(operators, graph);
        Arrays.setAll(ids, id -> spansKeys(operators.get(id)) ? Integer.MAX_VALUE : ids[id]);
        return ids;
    }

    /** Adds the operators that do not span all keys to a graph, and returns their positions there. */
    private int[] addWithLookups(List<Operator> operators, OperatorGraph graph) {
        int[] ids = new int[operators.size()];
        for (int id = 0; id < ids.length; id++) {
            Operator operator = operators.get(id);
            if (operator instanceof Operator.Product product
                    && !product.transposeLeft()
                    && isSparseInput(operators.get(product.left()))
                    && operators.get(product.right()) instanceof Operator.Read(var _, var slot)) {
                int input = inputOf(operators.get(product.left()));
                ids[id] = graph.add(new Operator.Lookup(
                        product.shape(), input, slot, inputs.keys().get(input).perExample()));
            } else if (!spansKeys(operator)) {
                ids[id] = graph.add(OperatorGraph.rewired(operator, input -> ids[input]));
            }
        }
        return ids;
    }

    static boolean spansKeys(Operator operator) {
        return operator.shape().keyed() || operator.shape().cols() == Shape.KEY_SPACE;
    }

    private static boolean isSparseInput(Operator operator) {
        return operator instanceof Operator.Batch && operator.shape().cols() == Shape.KEY_SPACE;
    }

    private static KeyedUpdate rewired(KeyedUpdate update, IntUnaryOperator ids) {
        List<KeyedUpdate.Operand> operands = update.operands().stream()
                .map(operand -> new KeyedUpdate.Operand(
                        operand.input(), ids.applyAsInt(operand.operator()), operand.keysPerExample()))
                .toList();
        return new KeyedUpdate(update.table(), operands, update.rule());
    }

    /** What a step does to a keyed table. It is empty if the step scatters nothing into the table, as in iteration 0. */
    private Optional<KeyedUpdate> update(KeyedTable table, Step step) {
        SequencedMap<Slot, Integer> changed = changedState(step);
        changed.keySet().retainAll(table.slots());
        BitSet needed = new BitSet();
        changed.values().forEach(id -> needed.or(rule(step, id)));
        List<KeyedUpdate.Operand> operands = new ArrayList<>();
        OperatorGraph graph = new OperatorGraph();
        int[] ids = new int[step.operators().size()];
        needed.stream().forEach(id -> {
            Operator operator = step.operators().get(id);
            if (operator.shape().keyed() && !(operator instanceof Operator.Product)) {
                ids[id] = graph.add(OperatorGraph.rewired(operator, input -> ids[input]));
                return;
            }
            ids[id] = graph.add(new Operator.Read(operator.shape(), KeyedUpdate.slotOf(operands.size())));
            operands.add(
                    operator instanceof Operator.Product product
                                    && product.shape().keyed()
                            ? scattered(inputOf(step.operators().get(product.left())), product.right())
                            : new KeyedUpdate.Operand(KeyedUpdate.Operand.EVERY_KEY, id, 1));
        });
        changed.replaceAll((_, id) -> ids[id]);
        return operands.stream().anyMatch(KeyedUpdate.Operand::isScattered)
                ? Optional.of(new KeyedUpdate(table, operands, extracted(graph, changed)))
                : Optional.empty();
    }

    private KeyedUpdate.Operand scattered(int input, int operator) {
        return new KeyedUpdate.Operand(input, operator, inputs.keys().get(input).perExample());
    }

    private static KeyedTable table(
            Step first, Set<Slot> slots, Map<Slot, Set<Integer>> scatteredBy, ExtraInputs inputs) {
        OperatorGraph graph = new OperatorGraph();
        first.operators().forEach(graph::add);
        SequencedMap<Slot, Integer> state = keyedState(first);
        state.keySet().retainAll(slots);
        long expectedKeys = slots.stream()
                .flatMap(slot -> scatteredBy.getOrDefault(slot, Set.of()).stream())
                .distinct()
                .mapToLong(input -> inputs.keys().get(input).distinct())
                .sum();
        return new KeyedTable(extracted(graph, state), expectedKeys);
    }

    private static Step extracted(OperatorGraph graph, SequencedMap<Slot, Integer> state) {
        OperatorGraph.Extract extract = graph.extract(state.values());
        state.replaceAll((_, id) -> extract.ids().applyAsInt(id));
        return new Step(extract.operators(), Collections.unmodifiableSequencedMap(state), OptionalInt.empty());
    }

    /** The element-wise work that leads to a keyed operator, and what that work reads. */
    private static BitSet rule(Step step, int root) {
        return closure(step, root, operator -> operator.shape().keyed() && !(operator instanceof Operator.Product));
    }

    private static BitSet closure(Step step, int root, Predicate<Operator> followed) {
        BitSet found = new BitSet();
        found.set(root);
        for (int id = root; id >= 0; id = found.previousSetBit(id - 1)) {
            if (followed.test(step.operators().get(id))) {
                step.operators().get(id).inputs().forEach(found::set);
            }
        }
        return found;
    }

    private static SequencedMap<Slot, Integer> keyedState(Step step) {
        SequencedMap<Slot, Integer> keyed = new LinkedHashMap<>(step.state());
        keyed.values().removeIf(id -> !step.operators().get(id).shape().keyed());
        return keyed;
    }

    private static SequencedMap<Slot, Integer> changedState(Step step) {
        SequencedMap<Slot, Integer> changed = keyedState(step);
        changed.entrySet()
                .removeIf(entry -> step.operators().get(entry.getValue()) instanceof Operator.Read read
                        && read.slot().equals(entry.getKey()));
        return changed;
    }

    private static void merge(List<Set<Slot>> groups, Set<Slot> together) {
        Set<Slot> merged = new HashSet<>(together);
        groups.stream().filter(group -> !Collections.disjoint(group, together)).forEach(merged::addAll);
        groups.removeIf(merged::containsAll);
        groups.add(merged);
    }

    private static boolean isInitial(Operator operator) {
        return treatsRowsApart(operator)
                && (operator.shape().keyed() || operator.shape().rows() == 1);
    }

    private static boolean treatsRowsApart(Operator operator) {
        return operator instanceof Operator.Apply
                || (operator instanceof Operator.Reduce reduce && reduce.over() == Operator.Axis.COLS);
    }

    private static int inputOf(Operator sparseInput) {
        return ((Operator.Batch) sparseInput).firstColumn();
    }

    private static ProgramException refusal(
            BiFunction<String, Long, TextPosition> positions, Slot slot, long iteration, String problem) {
        // A slot that keeps an older version of a family has a suffix.
        String family = slot.family().split("\\$")[0];
        return positions.apply(family, iteration).error(family + " " + problem);
    }
}
