package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.DoubleType.DOUBLE;

import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.StandardTypes;

/** The exact sum and mean that return {@code DOUBLE}. Each is named like Trino's own, with {@code exact_} before it. */
@AggregationFunction
public final class DoubleAggregates {
    private DoubleAggregates() {}

    @InputFunction
    public static void input(@AggregationState SumState state, @SqlType(StandardTypes.DOUBLE) double value) {
        state.groups().add(value);
    }

    @InputFunction
    public static void input(@AggregationState SumState state, @SqlType(StandardTypes.BIGINT) long value) {
        state.groups().add((double) value);
    }

    @CombineFunction
    public static void combine(@AggregationState SumState state, @AggregationState SumState other) {
        state.groups().add(other.groups());
    }

    @AggregationFunction("exact_sum")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void sum(@AggregationState SumState state, BlockBuilder out) {
        if (state.groups().count() == 0) {
            out.appendNull();
        } else {
            DOUBLE.writeDouble(out, state.groups().sum());
        }
    }

    @AggregationFunction("exact_avg")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void mean(@AggregationState SumState state, BlockBuilder out) {
        if (state.groups().count() == 0) {
            out.appendNull();
        } else {
            DOUBLE.writeDouble(out, state.groups().mean());
        }
    }
}
