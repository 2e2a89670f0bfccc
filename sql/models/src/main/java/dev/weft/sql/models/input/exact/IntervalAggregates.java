package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.BigintType.BIGINT;

import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.StandardTypes;

/** The mean of intervals of days, which Trino sums in a double. */
@AggregationFunction("exact_avg")
public final class IntervalAggregates {
    private IntervalAggregates() {}

    @InputFunction
    public static void input(
            @AggregationState SumState state, @SqlType(StandardTypes.INTERVAL_DAY_TO_SECOND) long value) {
        state.groups().add((double) value);
    }

    @CombineFunction
    public static void combine(@AggregationState SumState state, @AggregationState SumState other) {
        state.groups().add(other.groups());
    }

    /** It rounds as Trino's own does, so a mean that was exact stays the same. */
    @SqlNullable
    @OutputFunction(StandardTypes.INTERVAL_DAY_TO_SECOND)
    public static void mean(@AggregationState SumState state, BlockBuilder out) {
        if (state.groups().count() == 0) {
            out.appendNull();
        } else {
            // An interval lies in a block as its milliseconds.
            BIGINT.writeLong(
                    out, Math.round(state.groups().sum() / state.groups().count()));
        }
    }
}
