package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.RealType.REAL;

import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.StandardTypes;

/** The exact sum and mean that return {@code REAL} for {@code REAL}. */
@AggregationFunction
public final class RealAggregates {
    private RealAggregates() {}

    @InputFunction
    public static void input(@AggregationState SumState state, @SqlType(StandardTypes.REAL) long value) {
        state.groups().add(Float.intBitsToFloat((int) value));
    }

    @CombineFunction
    public static void combine(@AggregationState SumState state, @AggregationState SumState other) {
        state.groups().add(other.groups());
    }

    @AggregationFunction("exact_sum")
    @SqlNullable
    @OutputFunction(StandardTypes.REAL)
    public static void sum(@AggregationState SumState state, BlockBuilder out) {
        if (state.groups().count() == 0) {
            out.appendNull();
        } else {
            REAL.writeFloat(out, (float) state.groups().sum());
        }
    }

    @AggregationFunction("exact_avg")
    @SqlNullable
    @OutputFunction(StandardTypes.REAL)
    public static void mean(@AggregationState SumState state, BlockBuilder out) {
        if (state.groups().count() == 0) {
            out.appendNull();
        } else {
            REAL.writeFloat(out, (float) state.groups().mean());
        }
    }
}
