package dev.weft.language;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * A growing list of operators, each after its inputs. Adding an operator that is already there returns the existing
 * one, which eliminates common subexpressions.
 */
public final class OperatorGraph {
    private final List<Operator> operators = new ArrayList<>();
    private final Map<Operator, Integer> ids = new HashMap<>();

    public int add(Operator operator) {
        return ids.computeIfAbsent(operator, _ -> {
            operators.add(operator);
            return operators.size() - 1;
        });
    }

    public Operator get(int id) {
        return operators.get(id);
    }

    public int size() {
        return operators.size();
    }

    /** The operators that the roots need, in their order here. */
    public Extract extract(Collection<Integer> roots) {
        BitSet needed = needed(operators, roots);
        int[] ids = new int[operators.size()];
        List<Operator> kept = new ArrayList<>();
        needed.stream().forEach(id -> {
            ids[id] = kept.size();
            kept.add(rewired(operators.get(id), input -> ids[input]));
        });
        return new Extract(List.copyOf(kept), id -> ids[id]);
    }

    /** @param ids from a position in the graph to a position in {@code operators} */
    public record Extract(List<Operator> operators, IntUnaryOperator ids) {}

    /** The roots, and everything that they read. */
    public static BitSet needed(List<Operator> operators, Collection<Integer> roots) {
        BitSet needed = new BitSet();
        roots.forEach(needed::set);
        for (int id = needed.length() - 1; id >= 0; id = needed.previousSetBit(id - 1)) {
            operators.get(id).inputs().forEach(needed::set);
        }
        return needed;
    }

    /** Makes the same operator with its inputs renumbered. */
    public static Operator rewired(Operator operator, IntUnaryOperator ids) {
        return switch (operator) {
            case Operator.Read _, Operator.Batch _, Operator.Lookup _ -> operator;
            case Operator.Product(
                    var shape,
                    int left,
                    boolean transposeLeft,
                    int right,
                    boolean transposeRight,
                    var summation) ->
                new Operator.Product(
                        shape, ids.applyAsInt(left), transposeLeft, ids.applyAsInt(right), transposeRight, summation);
            case Operator.Apply(var shape, var formula, var inputs, var parameters) ->
                new Operator.Apply(
                        shape, formula, inputs.stream().map(ids::applyAsInt).toList(), parameters);
            case Operator.Reduce(var shape, var fold, var over, int input) ->
                new Operator.Reduce(shape, fold, over, ids.applyAsInt(input));
            case Operator.Orthogonalize(var shape, int input, int side, boolean integers) ->
                new Operator.Orthogonalize(shape, ids.applyAsInt(input), side, integers);
            case Operator.Columns(var shape, int input, int offset) ->
                new Operator.Columns(shape, ids.applyAsInt(input), offset);
            case Operator.Transpose(var shape, int input) -> new Operator.Transpose(shape, ids.applyAsInt(input));
        };
    }
}
