package dev.weft.language;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Summation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A program whose training steps round the values that travel between nodes. It makes three changes to each step, and all
 * depend on the step alone, so the bits still do not depend on the layout.
 *
 * <ol>
 *   <li>An element-wise result that has a row for each example, and that a product reads, is rounded to bfloat16. These are the
 *       activations and the errors. All of its readers see the rounded value, for which {@link RoundedMaxima} allows.
 *   <li>So is a wide one that passes products by, to be added to their result, and a wide one that has been gated. These are the stream of
 *       a residual network, and the errors that return to it.
 *   <li>A wide product that has a row for each example rounds its running sums after every 128th term. If it has more than 4,096
 *       terms it is two chains that meet in the middle, so that a micro-batch passes half as many nodes in turn. A product of the
 *       batch itself stays one chain, since the batch may be sparse. So do those of a residual network, since a node where sums
 *       end carries the stream too, and would be overloaded by a second chain.
 * </ol>
 *
 * <p>The state, sums over the batch such as gradients, the batch itself and all scoring stay in float32.
 */
final class MixedPrecision implements Program {
    /** A narrower result, such as the scores of a few classes, costs little to send and may need its digits. */
    private static final int ROUNDED_COLUMNS_MIN = 128;
    /** This many roundings to bfloat16 add up to an error of about 0.7%. Four times as many need one bit more for that. */
    private static final int BFLOAT16_SEGMENTS_MAX = 32;
    /**
     * The longest sum that is one chain. Such a sum seldom crosses more than two nodes, and a second chain would only
     * cost it another pass.
     */
    private static final int ONE_CHAIN_TERMS_MAX = 4096;

    private final Program exact;
    private final Map<Step, Step> steps = new IdentityHashMap<>();

    MixedPrecision(Program exact) {
        this.exact = exact;
    }

    @Override
    public synchronized Step step(long iteration) {
        return steps.computeIfAbsent(exact.step(iteration), MixedPrecision::rounded);
    }

    @Override
    public long steadyFrom() {
        return exact.steadyFrom();
    }

    @Override
    public Optional<Step> scoring(long version, int rows) {
        return exact.scoring(version, rows);
    }

    @Override
    public List<KeyedTable> keyedTables() {
        return exact.keyedTables();
    }

    @Override
    public long heapBytes() {
        return exact.heapBytes();
    }

    static Step rounded(Step step) {
        List<Operator> operators = step.operators();
        BitSet narrowed = operandsOfProducts(operators);
        BitSet streams = skipping(operators);
        narrowed.or(streams);
        narrowed.or(gated(operators));
        BitSet ofTheBatch = partsOfTheBatch(operators);
        narrowed.andNot(ofTheBatch);
        step.state().values().forEach(narrowed::clear);
        var maxima = new RoundedMaxima(operators, narrowed);
        List<Operator> rounded = new ArrayList<>();
        for (Operator exact : operators) {
            Operator operator = maxima.comparedAlike(exact);
            rounded.add(
                    switch (operator) {
                        case Operator.Apply(var shape, var formula, var inputs, var parameters)
                        when shape.batched() && narrowed.get(rounded.size()) ->
                            new Operator.Apply(
                                    shape,
                                    new Formula.Unary(Formula.UnaryFunction.BFLOAT16, formula),
                                    inputs,
                                    parameters);
                        case Operator.Product product
                        when product.shape().batched() && product.shape().cols() >= ROUNDED_COLUMNS_MIN ->
                            withRoundedSums(
                                    product,
                                    operators.get(product.left()).shape(),
                                    ofTheBatch.get(product.left()) || !streams.isEmpty());
                        default -> operator;
                    });
        }
        return new Step(List.copyOf(rounded), step.state(), step.result(), step.updates());
    }

    private static BitSet operandsOfProducts(List<Operator> operators) {
        BitSet operands = new BitSet();
        operators.stream()
                .filter(Operator.Product.class::isInstance)
                .forEach(product -> product.inputs().forEach(operands::set));
        return operands;
    }

    private static BitSet gated(List<Operator> operators) {
        BitSet found = new BitSet();
        for (int id = 0; id < operators.size(); id++) {
            found.set(
                    id,
                    operators.get(id) instanceof Operator.Apply apply
                            && apply.shape().batched()
                            && apply.shape().cols() >= ROUNDED_COLUMNS_MIN
                            && apply.formula() instanceof Formula.Binary top
                            && top.function() == Formula.BinaryFunction.GATE);
        }
        return found;
    }

    /** Finds the wide values that pass products by, to be added to their result. */
    private static BitSet skipping(List<Operator> operators) {
        BitSet found = new BitSet();
        // The depth of a value is the most products that an example has passed on its way there.
        int[] depths = new int[operators.size()];
        for (int id = 0; id < depths.length; id++) {
            Operator operator = operators.get(id);
            if (!operator.shape().batched()) {
                continue;
            }
            int deepest = operator.inputs().stream()
                    .mapToInt(input -> depths[input])
                    .max()
                    .orElse(0);
            depths[id] = deepest + (operator instanceof Operator.Product ? 1 : 0);
            if (operator instanceof Operator.Apply apply && apply.shape().cols() >= ROUNDED_COLUMNS_MIN) {
                addends(apply.formula())
                        .map(apply.inputs()::get)
                        .filter(input -> depths[input] < deepest
                                && operators.get(input).shape().equals(apply.shape()))
                        .forEach(found::set);
            }
        }
        return found;
    }

    /** The inputs that a formula adds up just as they are. */
    private static IntStream addends(Formula formula) {
        return switch (formula) {
            case Formula.Input(int index) -> IntStream.of(index);
            case Formula.Binary(var function, var left, var right)
            when function == Formula.BinaryFunction.ADD -> IntStream.concat(addends(left), addends(right));
            default -> IntStream.empty();
        };
    }

    /** Finds the operators that are made from the batch alone. Each node computes those for itself, so they never travel. */
    private static BitSet partsOfTheBatch(List<Operator> operators) {
        BitSet parts = new BitSet();
        for (int id = 0; id < operators.size(); id++) {
            Operator operator = operators.get(id);
            parts.set(
                    id,
                    operator instanceof Operator.Batch
                            || (operator instanceof Operator.Apply || operator instanceof Operator.Columns)
                                    && operator.inputs().stream().allMatch(parts::get));
        }
        return parts;
    }

    private static Operator withRoundedSums(Operator.Product product, Shape left, boolean staysOneChain) {
        int terms = product.transposeLeft() ? left.rows() : left.cols();
        int meeting = staysOneChain || terms <= ONE_CHAIN_TERMS_MAX
                ? Integer.MAX_VALUE
                : Math.ceilDiv(terms, 2 * Summation.SEGMENT) * Summation.SEGMENT;
        // Two chains together have the relative error of one of them.
        int longestChain = Math.min(terms, meeting);
        int bits = Summation.BFLOAT16_BITS;
        for (long segments = BFLOAT16_SEGMENTS_MAX; segments * Summation.SEGMENT < longestChain; segments *= 4) {
            bits++;
        }
        return product.with(new Summation(bits, meeting));
    }
}
