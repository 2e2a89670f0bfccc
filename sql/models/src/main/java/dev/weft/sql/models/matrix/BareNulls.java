package dev.weft.sql.models.matrix;

import static io.trino.spi.type.StandardTypes.DOUBLE;
import static io.trino.spi.type.StandardTypes.TINYINT;

import io.trino.spi.function.OperatorType;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.ScalarOperator;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;

/**
 * Keeps expressions such as {@code sqrt(NULL)} valid. A bare NULL fits a matrix as well as a number, and Trino refuses a
 * call that is ambiguous, so these overloads match it exactly and give what they would without matrices.
 */
public final class BareNulls {
    private static final String UNKNOWN = "unknown";

    private BareNulls() {}

    @ScalarFunction(value = "abs", alias = "sign", hidden = true)
    @SqlNullable
    @SqlType(TINYINT)
    public static Long abs(@SqlType(UNKNOWN) boolean x) {
        return null;
    }

    @ScalarFunction(
            value = "sqrt",
            alias = {"exp", "ln", "tanh"},
            hidden = true)
    @SqlNullable
    @SqlType(DOUBLE)
    public static Double sqrt(@SqlType(UNKNOWN) boolean x) {
        return null;
    }

    @ScalarFunction(value = "power", alias = "pow", hidden = true)
    @SqlNullable
    @SqlType(DOUBLE)
    public static Double power(@SqlType(UNKNOWN) boolean x, @SqlType(DOUBLE) double y) {
        return null;
    }

    @ScalarOperator(OperatorType.ADD)
    @SqlNullable
    @SqlType(DOUBLE)
    public static Double add(@SqlType(UNKNOWN) boolean x, @SqlType(DOUBLE) double y) {
        return null;
    }

    @ScalarOperator(OperatorType.ADD)
    @SqlNullable
    @SqlType(DOUBLE)
    public static Double add(@SqlType(DOUBLE) double x, @SqlType(UNKNOWN) boolean y) {
        return null;
    }

    @ScalarOperator(OperatorType.SUBTRACT)
    @SqlNullable
    @SqlType(DOUBLE)
    public static Double subtract(@SqlType(UNKNOWN) boolean x, @SqlType(DOUBLE) double y) {
        return null;
    }

    @ScalarOperator(OperatorType.SUBTRACT)
    @SqlNullable
    @SqlType(DOUBLE)
    public static Double subtract(@SqlType(DOUBLE) double x, @SqlType(UNKNOWN) boolean y) {
        return null;
    }

    @ScalarOperator(OperatorType.DIVIDE)
    @SqlNullable
    @SqlType(DOUBLE)
    public static Double divide(@SqlType(DOUBLE) double x, @SqlType(UNKNOWN) boolean y) {
        return null;
    }
}
