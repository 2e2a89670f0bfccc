package dev.weft.sql.models.matrix;

import static dev.weft.sql.models.matrix.MatrixType.NAME;
import static dev.weft.sql.models.matrix.MatrixValues.cols;
import static dev.weft.sql.models.matrix.MatrixValues.invalid;
import static dev.weft.sql.models.matrix.MatrixValues.rows;
import static dev.weft.sql.models.matrix.MatrixValues.shape;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.StandardTypes.BIGINT;

import dev.weft.tensor.Fold;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.Transposes;
import io.airlift.slice.Slice;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.function.Description;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.StandardTypes;
import java.lang.foreign.Arena;

/** Functions of whole matrices. */
public final class MatrixFunctions {
    private static final ArrayType REALS = new ArrayType(REAL);
    private static final ArrayType DOUBLES = new ArrayType(DOUBLE);

    private MatrixFunctions() {}

    @Description("The rows of a matrix")
    @ScalarFunction("to_array")
    @SqlType("array(array(real))")
    public static Block toArray(@SqlType(NAME) Slice value) {
        Matrix matrix = MatrixValues.view(value);
        ArrayBlockBuilder rows = REALS.createBlockBuilder(null, matrix.rows());
        for (int i = 0; i < matrix.rows(); i++) {
            int row = i;
            rows.buildEntry(elements -> {
                for (int col = 0; col < matrix.cols(); col++) {
                    REAL.writeFloat(elements, matrix.get(row, col));
                }
            });
        }
        return rows.build();
    }

    @Description("The matrix with these rows, rounded to REAL")
    @ScalarFunction("to_matrix")
    @SqlType(NAME)
    public static Slice toMatrix(@SqlType("array(array(double))") Block rows) {
        int cols = rows.getPositionCount() == 0 ? 0 : row(rows, 0).getPositionCount();
        Slice value = MatrixValues.allocate(rows.getPositionCount(), cols);
        Matrix matrix = MatrixValues.view(value);
        for (int row = 0; row < matrix.rows(); row++) {
            Block elements = row(rows, row);
            if (elements.getPositionCount() != cols) {
                throw invalid("Row %d has %d elements, but row 1 has %d", row + 1, elements.getPositionCount(), cols);
            }
            for (int col = 0; col < cols; col++) {
                if (elements.isNull(col)) {
                    throw invalid("A matrix cannot hold NULL");
                }
                matrix.set(row, col, (float) DOUBLE.getDouble(elements, col));
            }
        }
        return value;
    }

    @ScalarFunction("matrix_rows")
    @SqlType(BIGINT)
    public static long matrixRows(@SqlType(NAME) Slice value) {
        return rows(value);
    }

    @ScalarFunction("matrix_cols")
    @SqlType(BIGINT)
    public static long matrixCols(@SqlType(NAME) Slice value) {
        return cols(value);
    }

    @Description("The square root of the sum of a matrix's squared elements")
    @ScalarFunction
    @SqlType(StandardTypes.DOUBLE)
    public static double norm(@SqlType(NAME) Slice value) {
        return Math.sqrt(sum(value, true));
    }

    @Description("The sum of a matrix's elements")
    @ScalarFunction
    @SqlType(StandardTypes.DOUBLE)
    public static double total(@SqlType(NAME) Slice value) {
        return sum(value, false);
    }

    @Description("The product of two matrices")
    @ScalarFunction
    @SqlType(NAME)
    public static Slice matmul(@SqlType(NAME) Slice left, @SqlType(NAME) Slice right) {
        if (cols(left) != rows(right)) {
            throw invalid("Cannot multiply matrices of %s and %s", shape(left), shape(right));
        }
        try (Arena arena = Arena.ofConfined()) {
            Matrix out = MatrixValues.allocate(arena, rows(left), cols(right));
            Products.multiply(
                    MatrixValues.toMatrix(left, arena), false, MatrixValues.toMatrix(right, arena), false, out, false);
            return MatrixValues.toSlice(out);
        }
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice transpose(@SqlType(NAME) Slice value) {
        try (Arena arena = Arena.ofConfined()) {
            Matrix out = MatrixValues.allocate(arena, cols(value), rows(value));
            Transposes.copy(MatrixValues.toMatrix(value, arena), out);
            return MatrixValues.toSlice(out);
        }
    }

    @ScalarFunction("row_sums")
    @SqlType(NAME)
    public static Slice rowSums(@SqlType(NAME) Slice value) {
        return foldEachRow(Fold.SUM, value);
    }

    @ScalarFunction("row_maxima")
    @SqlType(NAME)
    public static Slice rowMaxima(@SqlType(NAME) Slice value) {
        return foldEachRow(Fold.MAX, value);
    }

    @ScalarFunction("col_sums")
    @SqlType(NAME)
    public static Slice colSums(@SqlType(NAME) Slice value) {
        return foldEachColumn(Fold.SUM, value);
    }

    @ScalarFunction("col_maxima")
    @SqlType(NAME)
    public static Slice colMaxima(@SqlType(NAME) Slice value) {
        return foldEachColumn(Fold.MAX, value);
    }

    private static Slice foldEachRow(Fold fold, Slice value) {
        try (Arena arena = Arena.ofConfined()) {
            Matrix out = MatrixValues.allocate(arena, rows(value), 1);
            Folds.cols(fold, MatrixValues.toMatrix(value, arena), out, false);
            return MatrixValues.toSlice(out);
        }
    }

    private static Slice foldEachColumn(Fold fold, Slice value) {
        try (Arena arena = Arena.ofConfined()) {
            Matrix out = MatrixValues.allocate(arena, 1, cols(value));
            Folds.rows(fold, MatrixValues.toMatrix(value, arena), out, false);
            return MatrixValues.toSlice(out);
        }
    }

    private static double sum(Slice value, boolean squares) {
        Matrix matrix = MatrixValues.view(value);
        double sum = 0;
        for (int row = 0; row < matrix.rows(); row++) {
            for (int col = 0; col < matrix.cols(); col++) {
                double x = matrix.get(row, col);
                sum += squares ? x * x : x;
            }
        }
        return sum;
    }

    private static Block row(Block rows, int row) {
        if (rows.isNull(row)) {
            throw invalid("A matrix cannot hold NULL");
        }
        return DOUBLES.getObject(rows, row);
    }
}
