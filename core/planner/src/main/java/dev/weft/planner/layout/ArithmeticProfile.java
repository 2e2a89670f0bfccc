package dev.weft.planner.layout;

import dev.weft.language.KeyedTable;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Where one iteration's arithmetic lies.
 *
 * @param heavy the state that anchors nearly all products, in order of first use
 * @param batchRows 0 if the program reads no batch
 * @param keyedBytes what the keyed tables are expected to grow to, which is not a part of {@code stateBytes}
 * @param slack 1 if a batch can pass through the program before the one ahead of it has, and otherwise 0
 * @param all the heavy matrices and the light ones, in order of first use
 * @param takesTurns whether some sums add in any order, so that nodes can take {@link Turns} at them
 */
public record ArithmeticProfile(
        List<Load> heavy,
        List<Load> all,
        boolean takesTurns,
        double flops,
        long stateBytes,
        int batchRows,
        long keyedBytes,
        int slack,
        Grain grain) {
    /**
     * The most arithmetic that the light matrices may have together. They go wherever their inputs are, so they must be
     * too little to unbalance the nodes.
     */
    private static final double LIGHT_SHARE_OF_ALL = 0.05;

    private static final double LIGHT_SHARE_OF_HEAVIEST = 1.0 / 8;

    public record Load(Slot slot, Shape shape, double flops) {}

    /** The profile of a program's typical iteration. */
    public static ArithmeticProfile of(Program program) {
        Step step = program.step(program.steadyFrom());
        List<Operator> operators = step.operators();
        TilingGroups tilingGroups = new TilingGroups(operators, step.state().entrySet());
        Map<Integer, Slot> slots = new HashMap<>();
        long stateBytes = 0;
        for (var entry : step.state().entrySet()) {
            slots.putIfAbsent(tilingGroups.head(entry.getValue()), entry.getKey());
            stateBytes += operators.get(entry.getValue()).shape().bytes();
        }
        Map<Integer, Double> anchored = new LinkedHashMap<>();
        double flops = 0;
        int batchRows = 0;
        for (int id = 0; id < operators.size(); id++) {
            Shape shape = operators.get(id).shape();
            batchRows = shape.batched() ? shape.rows() : batchRows;
            if (operators.get(id) instanceof Operator.Product product) {
                double work = 2.0 * shape.whole().elements() * Anchor.innerLength(product, operators);
                anchored.merge(
                        tilingGroups.head(Anchor.of(product, operators).operator(product, id)), work, Double::sum);
                flops += work;
            }
        }
        mergeFirstProducts(operators, tilingGroups, slots.keySet(), anchored);
        List<Load> loads = new ArrayList<>();
        anchored.forEach((head, work) -> {
            Shape shape = operators.get(head).shape();
            if (slots.containsKey(head) && !shape.batched()) {
                loads.add(new Load(slots.get(head), shape, work));
            }
        });
        long keyedBytes = program.keyedTables().stream()
                .mapToLong(KeyedTable::expectedBytes)
                .sum();
        return new ArithmeticProfile(
                withoutLight(loads, flops),
                loads,
                operators.stream()
                        .anyMatch(operator -> operator instanceof Operator.Product product
                                && product.summation().anyOrder()),
                flops,
                stateBytes,
                batchRows,
                keyedBytes,
                slackOf(step),
                Grain.of(operators));
    }

    /**
     * Returns a program's slack, which is 1 if some state depends on the batch but no row of the next batch depends on
     * that state.
     */
    private static int slackOf(Step step) {
        List<Operator> operators = step.operators();
        BitSet fromBatch = dependents(operators, Operator.Batch.class::isInstance);
        BitSet fromLastBatch = dependents(
                operators,
                operator -> operator instanceof Operator.Read read
                        && step.state().get(read.slot()) instanceof Integer filler
                        && fromBatch.get(filler));
        boolean waits = !step.updates().isEmpty()
                || fromLastBatch.stream()
                        .anyMatch(id -> operators.get(id).shape().batched());
        return fromLastBatch.isEmpty() || waits ? 0 : 1;
    }

    private static BitSet dependents(List<Operator> operators, Predicate<Operator> source) {
        BitSet found = new BitSet();
        for (int id = 0; id < operators.size(); id++) {
            Operator operator = operators.get(id);
            found.set(id, source.test(operator) || operator.inputs().stream().anyMatch(found::get));
        }
        return found;
    }

    public long heavyBytes() {
        return heavy.stream().mapToLong(load -> load.shape().bytes()).sum();
    }

    /**
     * Treats the weights of {@link FirstProducts} whose results meet as one matrix. The largest stands for all, and the
     * others will follow its columns.
     */
    private static void mergeFirstProducts(
            List<Operator> operators, TilingGroups tilingGroups, Set<Integer> state, Map<Integer, Double> anchored) {
        FirstProducts firstProducts = new FirstProducts(operators);
        for (int id = 0; id < operators.size(); id++) {
            List<Integer> weights = firstProducts.partnersOf(id).stream()
                    .map(product -> tilingGroups.head(product.right()))
                    .filter(head -> state.contains(head) && anchored.containsKey(head))
                    .distinct()
                    .sorted(Comparator.comparingInt(
                            head -> -operators.get(head).shape().rows()))
                    .toList();
            weights.stream()
                    .skip(1)
                    .forEach(other -> anchored.merge(weights.getFirst(), anchored.remove(other), Double::sum));
        }
    }

    private static List<Load> withoutLight(List<Load> loads, double flops) {
        List<Load> ascending =
                loads.stream().sorted(Comparator.comparingDouble(Load::flops)).toList();
        Set<Slot> light = new HashSet<>();
        double sum = 0;
        for (Load load : ascending) {
            sum += load.flops();
            if (sum > LIGHT_SHARE_OF_ALL * flops
                    || load.flops()
                            > LIGHT_SHARE_OF_HEAVIEST * ascending.getLast().flops()) {
                break;
            }
            light.add(load.slot());
        }
        return loads.stream().filter(load -> !light.contains(load.slot())).toList();
    }
}
