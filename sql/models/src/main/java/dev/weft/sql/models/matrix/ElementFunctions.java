package dev.weft.sql.models.matrix;

import static dev.weft.sql.models.matrix.MatrixType.NAME;
import static io.trino.spi.type.StandardTypes.DOUBLE;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import io.airlift.slice.Slice;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;

/** Functions that are applied to each element of a matrix. */
public final class ElementFunctions {
    private ElementFunctions() {}

    @ScalarFunction
    @SqlType(NAME)
    public static Slice abs(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.ABS, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice sign(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.SIGN, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice sqrt(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.SQRT, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice exp(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.EXP, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice ln(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.LN, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice relu(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.RELU, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice step(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.STEP, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice sigmoid(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.SIGMOID, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice tanh(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.TANH, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice gelu(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.GELU, x);
    }

    @ScalarFunction("gelu_slope")
    @SqlType(NAME)
    public static Slice geluSlope(@SqlType(NAME) Slice x) {
        return Elements.map(UnaryFunction.GELU_SLOPE, x);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice maximum(@SqlType(NAME) Slice x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.MAX, x, y);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice maximum(@SqlType(NAME) Slice x, @SqlType(DOUBLE) double y) {
        return Elements.combine(BinaryFunction.MAX, x, y);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice maximum(@SqlType(DOUBLE) double x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.MAX, x, y);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice minimum(@SqlType(NAME) Slice x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.MIN, x, y);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice minimum(@SqlType(NAME) Slice x, @SqlType(DOUBLE) double y) {
        return Elements.combine(BinaryFunction.MIN, x, y);
    }

    @ScalarFunction
    @SqlType(NAME)
    public static Slice minimum(@SqlType(DOUBLE) double x, @SqlType(NAME) Slice y) {
        return Elements.combine(BinaryFunction.MIN, x, y);
    }

    @ScalarFunction(value = "power", alias = "pow")
    @SqlType(NAME)
    public static Slice power(@SqlType(NAME) Slice x, @SqlType(DOUBLE) double exponent) {
        return Elements.map(Formula.power(Elements.FIRST, exponent), x);
    }
}
