package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.training.encoding.exact.Moments;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.StandardTypes;
import java.util.function.ToDoubleFunction;

/** The exact variances and deviations. Each is named like Trino's own, with {@code exact_} before it. */
@AggregationFunction
public final class SpreadAggregates {
    private SpreadAggregates() {}

    @InputFunction
    public static void input(@AggregationState MomentsState state, @SqlType(StandardTypes.DOUBLE) double value) {
        state.moments().add(value);
    }

    @InputFunction
    public static void input(@AggregationState MomentsState state, @SqlType(StandardTypes.BIGINT) long value) {
        state.moments().add((double) value);
    }

    @CombineFunction
    public static void combine(@AggregationState MomentsState state, @AggregationState MomentsState other) {
        state.moments().add(other.moments());
    }

    @AggregationFunction(value = "exact_variance", alias = "exact_var_samp")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void variance(@AggregationState MomentsState state, BlockBuilder out) {
        write(state, 2, out, moments -> moments.variance(moments.count() - 1));
    }

    @AggregationFunction("exact_var_pop")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void populationVariance(@AggregationState MomentsState state, BlockBuilder out) {
        write(state, 1, out, moments -> moments.variance(moments.count()));
    }

    @AggregationFunction(value = "exact_stddev", alias = "exact_stddev_samp")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void deviation(@AggregationState MomentsState state, BlockBuilder out) {
        write(state, 2, out, moments -> moments.deviation(moments.count() - 1));
    }

    @AggregationFunction("exact_stddev_pop")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void populationDeviation(@AggregationState MomentsState state, BlockBuilder out) {
        write(state, 1, out, moments -> moments.deviation(moments.count()));
    }

    private static void write(MomentsState state, int countMin, BlockBuilder out, ToDoubleFunction<Moments> result) {
        if (state.moments().count() < countMin) {
            out.appendNull();
        } else {
            DOUBLE.writeDouble(out, result.applyAsDouble(state.moments()));
        }
    }
}
