package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.RealType.REAL;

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

/** The aggregates that return {@code REAL} for {@code REAL}. */
@AggregationFunction
public final class RealAggregates {
    private RealAggregates() {}

    @InputFunction
    public static void input(@AggregationState MomentsState state, @SqlType(StandardTypes.REAL) long value) {
        state.moments().add(Float.intBitsToFloat((int) value));
    }

    @CombineFunction
    public static void combine(@AggregationState MomentsState state, @AggregationState MomentsState other) {
        state.moments().add(other.moments());
    }

    @AggregationFunction("exact_sum")
    @SqlNullable
    @OutputFunction(StandardTypes.REAL)
    public static void sum(@AggregationState MomentsState state, BlockBuilder out) {
        write(state, 1, out, moments -> moments.sum().value());
    }

    @AggregationFunction("exact_avg")
    @SqlNullable
    @OutputFunction(StandardTypes.REAL)
    public static void average(@AggregationState MomentsState state, BlockBuilder out) {
        write(state, 1, out, moments -> moments.mean());
    }

    private static void write(MomentsState state, int countMin, BlockBuilder out, ToDoubleFunction<Moments> result) {
        if (state.moments().count() < countMin) {
            out.appendNull();
        } else {
            REAL.writeFloat(out, (float) result.applyAsDouble(state.moments()));
        }
    }
}
