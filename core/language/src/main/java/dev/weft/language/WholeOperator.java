package dev.weft.language;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.ShiftedColumns;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.OrthogonalTiles;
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
                (_, values, out) -> multiply(product, values.apply(product.left()), values.apply(product.right()), out);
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
            case Operator.Orthogonalize(var _, int input, int side, boolean integers) ->
                (_, values, out) -> OrthogonalTiles.apply(values.apply(input), side, integers, out);
            case Operator.Columns(var _, int input, int offset) ->
                (_, values, out) -> ShiftedColumns.copy(values.apply(input), offset, out);
            case Operator.Transpose(var _, int input) -> (_, values, out) -> Transposes.copy(values.apply(input), out);
            case Operator.Read _, Operator.Batch _, Operator.Lookup _ ->
                throw new IllegalArgumentException(operator + " is read, not computed");
        };
    }

    private static void multiply(Operator.Product product, Matrix left, Matrix right, Matrix out) {
        int terms = product.transposeLeft() ? left.rows() : left.cols();
        int meeting = Math.min(terms, product.summation().meeting());
        multiplyChain(product, left, right, Span.of(meeting), out);
        if (meeting < terms) {
            Matrix descending = Matrix.zeros(out.rows(), out.cols());
            multiplyChain(product, left, right, new Span(meeting, terms), descending);
            Elementwise.compile(Summation.MEET).apply(new Matrix[] {out, descending}, new double[0], out, 0, 0);
        }
    }

    private static void multiplyChain(Operator.Product product, Matrix left, Matrix right, Span terms, Matrix out) {
        Rect ofLeft = new Rect(Span.of(out.rows()), terms);
        Rect ofRight = new Rect(terms, Span.of(out.cols()));
        Products.multiply(
                left.window(product.transposeLeft() ? ofLeft.transpose() : ofLeft),
                product.transposeLeft(),
                right.window(product.transposeRight() ? ofRight.transpose() : ofRight),
                product.transposeRight(),
                out,
                false,
                product.summation(),
                terms.from());
    }
}
