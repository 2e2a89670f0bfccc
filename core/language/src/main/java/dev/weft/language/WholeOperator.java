package dev.weft.language;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.ShiftedColumns;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.Transposes;
import java.util.function.IntFunction;

/** An operator that is ready to be computed from whole matrices, in one thread. The interpreter and scoring share it. */
@FunctionalInterface
public interface WholeOperator {
    /** @param values gives the value of each operator that this one reads, by its position in the step */
    void compute(long iteration, IntFunction<Matrix> values, Matrix out);

    /** @throws IllegalArgumentException for an operator that reads the state or the batch, which only the caller has */
    static WholeOperator of(Operator operator) {
        return switch (operator) {
            case Operator.Product product ->
                (_, values, out) -> Products.multiply(
                        values.apply(product.left()),
                        product.transposeLeft(),
                        values.apply(product.right()),
                        product.transposeRight(),
                        out,
                        false,
                        product.summation(),
                        0);
            case Operator.Apply apply -> {
                Elementwise kernel = Elementwise.compile(apply.formula());
                yield (iteration, values, out) -> kernel.apply(
                        apply.inputs().stream().map(values::apply).toArray(Matrix[]::new),
                        apply.parameters().stream()
                                .mapToDouble(parameter -> parameter.at(iteration))
                                .toArray(),
                        out,
                        0,
                        0);
            }
            case Operator.Reduce(var _, var fold, var over, int input) ->
                switch (over) {
                    case ROWS -> (_, values, out) -> Folds.rows(fold, values.apply(input), out, false);
                    case COLS -> (_, values, out) -> Folds.cols(fold, values.apply(input), out, false);
                };
            case Operator.Columns(var _, int input, int offset) ->
                (_, values, out) -> ShiftedColumns.copy(values.apply(input), offset, out);
            case Operator.Transpose(var _, int input) -> (_, values, out) -> Transposes.copy(values.apply(input), out);
            case Operator.Read _, Operator.Batch _, Operator.Lookup _ ->
                throw new IllegalArgumentException(operator + " is read, not computed");
        };
    }
}
