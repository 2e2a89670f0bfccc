package dev.weft.sql.models.matrix;

import static dev.weft.sql.models.matrix.MatrixType.NAME;
import static io.trino.spi.type.StandardTypes.DOUBLE;
import static io.trino.spi.type.StandardTypes.VARBINARY;

import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import io.airlift.slice.Slice;
import io.trino.spi.function.OperatorType;
import io.trino.spi.function.ScalarOperator;
import io.trino.spi.function.SqlType;

/** Arithmetic, element by element, and casts to and from bytes. */
public final class MatrixOperators {
    private MatrixOperators() {}

    @ScalarOperator(OperatorType.ADD)
    @SqlType(NAME)
    public static Slice add(@SqlType(NAME) Slice x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.ADD, x, y);
    }

    @ScalarOperator(OperatorType.ADD)
    @SqlType(NAME)
    public static Slice add(@SqlType(NAME) Slice x, @SqlType(DOUBLE) double y) {
        return Elements.combine(BinaryFunction.ADD, x, y);
    }

    @ScalarOperator(OperatorType.ADD)
    @SqlType(NAME)
    public static Slice add(@SqlType(DOUBLE) double x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.ADD, x, y);
    }

    @ScalarOperator(OperatorType.SUBTRACT)
    @SqlType(NAME)
    public static Slice subtract(@SqlType(NAME) Slice x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.SUBTRACT, x, y);
    }

    @ScalarOperator(OperatorType.SUBTRACT)
    @SqlType(NAME)
    public static Slice subtract(@SqlType(NAME) Slice x, @SqlType(DOUBLE) double y) {
        return Elements.combine(BinaryFunction.SUBTRACT, x, y);
    }

    @ScalarOperator(OperatorType.SUBTRACT)
    @SqlType(NAME)
    public static Slice subtract(@SqlType(DOUBLE) double x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.SUBTRACT, x, y);
    }

    @ScalarOperator(OperatorType.MULTIPLY)
    @SqlType(NAME)
    public static Slice multiply(@SqlType(NAME) Slice x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.MULTIPLY, x, y);
    }

    @ScalarOperator(OperatorType.MULTIPLY)
    @SqlType(NAME)
    public static Slice multiply(@SqlType(NAME) Slice x, @SqlType(DOUBLE) double y) {
        return Elements.combine(BinaryFunction.MULTIPLY, x, y);
    }

    @ScalarOperator(OperatorType.MULTIPLY)
    @SqlType(NAME)
    public static Slice multiply(@SqlType(DOUBLE) double x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.MULTIPLY, x, y);
    }

    @ScalarOperator(OperatorType.DIVIDE)
    @SqlType(NAME)
    public static Slice divide(@SqlType(NAME) Slice x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.DIVIDE, x, y);
    }

    @ScalarOperator(OperatorType.DIVIDE)
    @SqlType(NAME)
    public static Slice divide(@SqlType(NAME) Slice x, @SqlType(DOUBLE) double y) {
        return Elements.combine(BinaryFunction.DIVIDE, x, y);
    }

    @ScalarOperator(OperatorType.DIVIDE)
    @SqlType(NAME)
    public static Slice divide(@SqlType(DOUBLE) double x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.DIVIDE, x, y);
    }

    @ScalarOperator(OperatorType.NEGATION)
    @SqlType(NAME)
    public static Slice negate(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.NEGATE, x);
    }

    @ScalarOperator(OperatorType.CAST)
    @SqlType(VARBINARY)
    public static Slice toBytes(@SqlType(NAME) Slice value) {
        return value;
    }

    @ScalarOperator(OperatorType.CAST)
    @SqlType(NAME)
    public static Slice fromBytes(@SqlType(VARBINARY) Slice bytes) {
        return MatrixValues.validate(bytes);
    }
}
