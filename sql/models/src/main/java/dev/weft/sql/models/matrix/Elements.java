package dev.weft.sql.models.matrix;

import static dev.weft.sql.models.matrix.MatrixValues.cols;
import static dev.weft.sql.models.matrix.MatrixValues.rows;
import static dev.weft.sql.models.matrix.MatrixValues.shape;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.elementwise.Elementwise;
import io.airlift.slice.Slice;
import java.lang.foreign.Arena;

/** Applies formulas to MATRIX values. */
final class Elements {
    static final Formula FIRST = new Formula.Input(0);
    private static final Formula SECOND = new Formula.Input(1);

    private Elements() {}

    static Slice map(UnaryFunction function, Slice x) {
        return map(new Formula.Unary(function, FIRST), x);
    }

    static Slice map(Formula formula, Slice x) {
        return apply(formula, rows(x), cols(x), x);
    }

    static Slice combine(BinaryFunction function, Slice x, double y) {
        return map(new Formula.Binary(function, FIRST, new Formula.Constant((float) y)), x);
    }

    static Slice combine(BinaryFunction function, double x, Slice y) {
        return map(new Formula.Binary(function, new Formula.Constant((float) x), FIRST), y);
    }

    /**
     * Combines two matrices element by element. An operand with one row or one column is repeated to match the other.
     */
    static Slice combine(BinaryFunction function, Slice x, Slice y) {
        if (!fit(rows(x), rows(y)) || !fit(cols(x), cols(y))) {
            throw MatrixValues.invalid("Cannot combine matrices of %s and %s element by element", shape(x), shape(y));
        }
        Formula formula = new Formula.Binary(function, FIRST, SECOND);
        return apply(formula, Math.max(rows(x), rows(y)), Math.max(cols(x), cols(y)), x, y);
    }

    private static boolean fit(int first, int second) {
        return first == second || first == 1 || second == 1;
    }

    private static Slice apply(Formula formula, int rows, int cols, Slice... operands) {
        try (Arena arena = Arena.ofConfined()) {
            Matrix[] inputs = new Matrix[operands.length];
            for (int i = 0; i < inputs.length; i++) {
                inputs[i] = MatrixValues.toMatrix(operands[i], arena);
            }
            Matrix out = MatrixValues.allocate(arena, rows, cols);
            Elementwise.compile(formula).apply(inputs, new double[0], out, 0, 0);
            return MatrixValues.toSlice(out);
        }
    }
}
