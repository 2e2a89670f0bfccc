package dev.weft.language.compile;

import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.elementwise.Elementwise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Evaluates iteration 1 in float64, where differences of the loss keep enough digits to check a gradient. */
final class Float64Interpreter {
    /** Tables over all keys are dense here, with this many keys. */
    static final int KEYS = 4;

    private final List<double[][]> values = new ArrayList<>();
    private final Step step;
    private final Map<Slot, double[][]> state;
    private final List<double[][]> keys;

    /** @param keys for each sparse input, the weight of each key in each example */
    Float64Interpreter(Step step, Map<Slot, double[][]> state, Run.Batch batch, List<double[][]> keys) {
        this.step = step;
        this.state = state;
        this.keys = keys;
        for (Operator operator : step.operators()) {
            int rows = operator.shape().keyed() ? KEYS : operator.shape().rows();
            values.add(Run.table(rows, operator.shape().cols(), cells(operator, batch)));
        }
    }

    /** A slot of version 1. The rule of a keyed table is applied to every key, whether the batch has it or not. */
    double[][] next(Slot slot) {
        if (step.state().containsKey(slot)) {
            return valueOf(step.state().get(slot));
        }
        KeyedUpdate update = step.updates().stream()
                .filter(candidate -> candidate.table().has(slot))
                .findFirst()
                .orElseThrow();
        Map<Slot, double[][]> given = new HashMap<>(state);
        for (KeyedUpdate.Operand operand : update.operands()) {
            double[][] value = valueOf(operand.operator());
            given.put(
                    KeyedUpdate.slotOf(update.operands().indexOf(operand)),
                    operand.isScattered()
                            ? Run.table(KEYS, value[0].length, product(transposed(keys.get(operand.input())), value))
                            : value);
        }
        return new Float64Interpreter(update.rule(), given, Run.Batch.NONE, List.of()).next(slot);
    }

    double[][] valueOf(int operator) {
        return values.get(operator);
    }

    private Run.Cell cells(Operator operator, Run.Batch batch) {
        return switch (operator) {
            case Operator.Read read -> (row, col) -> state.get(read.slot())[row][col];
            case Operator.Batch given ->
                (row, col) ->
                        (given.part() == Operator.BatchPart.FEATURES ? batch.features() : batch.labels())[row][col];
            case Operator.Apply apply -> (row, col) -> evaluate(apply, apply.formula(), row, col);
            case Operator.Transpose transpose -> (row, col) -> valueOf(transpose.input())[col][row];
            case Operator.Columns(var _, int input, int offset) ->
                (row, col) -> col + offset >= 0 && col + offset < valueOf(input)[0].length
                        ? valueOf(input)[row][col + offset]
                        : 0;
            case Operator.Orthogonalize _ -> throw new IllegalArgumentException("it has no gradient to check");
            case Operator.Lookup lookup -> product(keys.get(lookup.input()), state.get(lookup.slot()));
            case Operator.Product product ->
                product(
                        oriented(product.left(), product.transposeLeft()),
                        oriented(product.right(), product.transposeRight()));
            case Operator.Reduce reduce -> {
                double[][] lines = oriented(reduce.input(), reduce.over() == Operator.Axis.ROWS);
                yield (row, col) -> Arrays.stream(lines[row + col])
                        .reduce(reduce.fold() == Fold.SUM ? Double::sum : Math::max)
                        .orElseThrow();
            }
        };
    }

    private double[][] oriented(int operator, boolean transposed) {
        return transposed ? transposed(valueOf(operator)) : valueOf(operator);
    }

    private static double[][] transposed(double[][] value) {
        return Run.table(value[0].length, value.length, (row, col) -> value[col][row]);
    }

    private static Run.Cell product(double[][] left, double[][] right) {
        return (row, col) -> IntStream.range(0, right.length)
                .mapToDouble(inner -> left[row][inner] * right[inner][col])
                .sum();
    }

    private double evaluate(Operator.Apply apply, Formula formula, int row, int col) {
        return switch (formula) {
            case Formula.Constant(float value) -> value;
            case Formula.Parameter(int index) -> apply.parameters().get(index).at(1);
            case Formula.Input(int index) -> {
                double[][] input = valueOf(apply.inputs().get(index));
                yield input[input.length == 1 ? 0 : row][input[0].length == 1 ? 0 : col];
            }
            case Formula.Random _ -> {
                Matrix drawn = Matrix.zeros(1, 1);
                double[] keys = apply.parameters().stream()
                        .mapToDouble(key -> key.at(1))
                        .toArray();
                Elementwise.compile(formula).apply(new Matrix[0], keys, drawn, row, col);
                yield drawn.get(0, 0);
            }
            case Formula.Unary(var function, var operand) -> unary(function, evaluate(apply, operand, row, col));
            case Formula.Binary(var function, var left, var right) ->
                binary(function, evaluate(apply, left, row, col), evaluate(apply, right, row, col));
        };
    }

    private static double unary(Formula.UnaryFunction function, double x) {
        return switch (function) {
            case NEGATE -> -x;
            case ABS -> Math.abs(x);
            case SIGN -> Math.signum(x);
            case SQRT -> Math.sqrt(x);
            case EXP -> Math.exp(x);
            case LN -> Math.log(x);
            case RELU -> Math.max(x, 0);
            case STEP -> x > 0 ? 1 : 0;
            case SIGMOID -> 1 / (1 + Math.exp(-x));
            case TANH -> Math.tanh(x);
            case GELU -> x * ReferenceNetwork.normalBelow(x);
            case GELU_SLOPE -> ReferenceNetwork.normalBelow(x) + x * Math.exp(-x * x / 2) / Math.sqrt(2 * Math.PI);
            default -> throw new IllegalArgumentException("no program can call " + function);
        };
    }

    private static double binary(Formula.BinaryFunction function, double x, double y) {
        return switch (function) {
            case ADD -> x + y;
            case SUBTRACT -> x - y;
            case MULTIPLY -> x * y;
            case DIVIDE -> x / y;
            case MAX -> Math.max(x, y);
            case MIN -> Math.min(x, y);
            case GATE -> y > 0 ? x : 0;
        };
    }
}
