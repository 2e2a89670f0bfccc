package dev.weft.training.scoring;

import dev.weft.language.Operator;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.language.WholeOperator;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.product.Products;
import dev.weft.training.model.ModelException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A scoring step, ready to run. A matrix of the state that is only multiplied by is never held whole. */
final class ForwardPass {
    private static final long WHOLE_BYTES_MAX = 256L << 20;

    /** A matrix of the state on the right of a product. */
    private record Stored(Slot slot, boolean transposed) {}

    private final List<Operator> operators;
    private final int result;
    /** For each operator, how to compute it. It is null for those that read the state or the examples. */
    private final WholeOperator[] computed;

    /** The last operator that needs each value in memory, or -1 if none does. */
    private final int[] lastUse;

    private final long peakBytes;

    ForwardPass(Step step) {
        operators = step.operators();
        result = step.result().orElseThrow();
        computed = new WholeOperator[operators.size()];
        lastUse = new int[operators.size()];
        Arrays.fill(lastUse, -1);
        lastUse[result] = operators.size();
        for (int position = result; position >= 0; position--) {
            if (lastUse[position] >= 0) {
                prepare(position);
            }
        }
        if (!operators.get(result).shape().batched()) {
            throw ModelException.invalid("PREDICT must have one row for each example");
        }
        peakBytes = mostBytesAtOnce(_ -> true);
    }

    /** The most memory that a run holds at once. */
    long peakBytes() {
        return peakBytes;
    }

    /** The part of that which grows with the number of rows. */
    long exampleBytes() {
        return mostBytesAtOnce(Shape::batched);
    }

    private long mostBytesAtOnce(Predicate<Shape> counted) {
        long[] freedAfter = new long[operators.size() + 1];
        long held = 0;
        long most = 0;
        for (int position = 0; position <= result; position++) {
            Shape shape = operators.get(position).shape();
            if (lastUse[position] >= 0 && counted.test(shape)) {
                held += shape.bytes();
                freedAfter[lastUse[position]] += shape.bytes();
            }
            most = Math.max(most, held);
            held -= freedAfter[position];
        }
        return most;
    }

    private void prepare(int position) {
        Operator operator = operators.get(position);
        if (operator instanceof Operator.Batch batch && batch.part() != Operator.BatchPart.FEATURES) {
            throw ModelException.invalid("PREDICT depends on the labels, which scoring does not have");
        }
        if (!operator.shape().batched()
                && operator.inputs().stream()
                        .anyMatch(input -> operators.get(input).shape().batched())) {
            throw ModelException.invalid(
                    "PREDICT mixes the examples of a batch, so a row's prediction would depend on other rows");
        }
        if (!operator.shape().batched() && operator.shape().bytes() > WHOLE_BYTES_MAX) {
            throw ModelException.invalid(
                    "PREDICT needs a %d x %d matrix on one node; a large matrix may only be the right side of a product",
                    operator.shape().rows(), operator.shape().cols());
        }
        if (!(operator instanceof Operator.Read
                || operator instanceof Operator.Batch
                || operator instanceof Operator.Lookup)) {
            computed[position] = WholeOperator.of(operator);
        }
        boolean byStored =
                operator instanceof Operator.Product product && stored(product).isPresent();
        for (int input : byStored ? operator.inputs().subList(0, 1) : operator.inputs()) {
            lastUse[input] = Math.max(lastUse[input], position);
        }
    }

    private Optional<Stored> stored(Operator.Product product) {
        Operator right = operators.get(product.right());
        boolean transposed = product.transposeRight();
        if (right instanceof Operator.Transpose transpose) {
            right = operators.get(transpose.input());
            transposed = !transposed;
        }
        return right instanceof Operator.Read read && !product.transposeLeft()
                ? Optional.of(new Stored(read.slot(), transposed))
                : Optional.empty();
    }

    List<Operator.Lookup> lookups() {
        return operators.stream()
                .filter(Operator.Lookup.class::isInstance)
                .map(Operator.Lookup.class::cast)
                .toList();
    }

    int resultWidth() {
        return operators.get(result).shape().cols();
    }

    /** The most columns that an example has in any operator. */
    int widthMax() {
        return operators.stream()
                .map(Operator::shape)
                .filter(Shape::batched)
                .mapToInt(Shape::cols)
                .max()
                .orElseThrow();
    }

    /** The size of the state that the pass reads. */
    long stateBytes() {
        return operators.stream()
                .filter(Operator.Read.class::isInstance)
                .mapToLong(read -> read.shape().bytes())
                .sum();
    }

    /** The size of that state in a node's cache, where a matrix that is multiplied by as integers is kept as those. */
    long cachedBytes() {
        Map<Stored, Long> savings = new HashMap<>();
        for (Operator operator : operators) {
            if (operator instanceof Operator.Product product && stored(product).isPresent()) {
                int terms = operators.get(product.left()).shape().cols();
                int cols = product.shape().cols();
                long saved = (long) terms * cols * Float.BYTES
                        - Products.rightBytes(terms, cols, product.summation().right());
                savings.merge(stored(product).orElseThrow(), Math.max(0, saved), Math::min);
            }
        }
        // A matrix that is also used transposed is kept twice.
        return stateBytes()
                - savings.entrySet().stream()
                        .filter(use -> !savings.containsKey(
                                new Stored(use.getKey().slot(), !use.getKey().transposed())))
                        .mapToLong(Map.Entry::getValue)
                        .sum();
    }

    /** @param predictions is shown the result, whose memory is given back when it returns */
    void run(
            VersionWeights weights,
            long iteration,
            EncodedInputs examples,
            Workspace workspace,
            Consumer<Matrix> predictions) {
        Matrix[] values = new Matrix[operators.size()];
        for (int position = 0; position <= result; position++) {
            if (lastUse[position] < 0) {
                continue;
            }
            Operator operator = operators.get(position);
            values[position] =
                    workspace.take(operator.shape().rows(), operator.shape().cols());
            if (!(operator instanceof Operator.Apply)) {
                values[position].clear();
            }
            compute(position, values, weights, iteration, examples, workspace);
            for (int input : operator.inputs()) {
                if (lastUse[input] == position) {
                    workspace.giveBack(values[input]);
                }
            }
        }
        predictions.accept(values[result]);
        workspace.giveBack(values[result]);
    }

    private void compute(
            int position,
            Matrix[] values,
            VersionWeights weights,
            long iteration,
            EncodedInputs examples,
            Workspace workspace) {
        Matrix out = values[position];
        switch (operators.get(position)) {
            case Operator.Batch batch -> examples.features(batch.firstColumn(), out);
            case Operator.Lookup lookup ->
                weights.vectors().lookUp(lookup.slot(), examples.keys(lookup.input(), out.rows()), out);
            case Operator.Read read -> weights.read(read.slot(), out);
            case Operator.Product product
            when stored(product).isPresent() -> {
                Stored right = stored(product).orElseThrow();
                weights.multiply(
                        values[product.left()], right.slot(), right.transposed(), product.summation(), out, workspace);
            }
            default -> computed[position].compute(iteration, input -> values[input], out);
        }
    }
}
