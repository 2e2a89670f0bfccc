package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.training.encoding.exact.Comoments;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.StandardTypes;

/** The exact covariances, correlation and line of least squares. Each is named like Trino's own, with {@code exact_} before it. */
@AggregationFunction
public final class PairAggregates {
    private PairAggregates() {}

    @InputFunction
    public static void input(
            @AggregationState ComomentsState state,
            @SqlType(StandardTypes.DOUBLE) double y,
            @SqlType(StandardTypes.DOUBLE) double x) {
        state.moments().add(y, x);
    }

    @CombineFunction
    public static void combine(@AggregationState ComomentsState state, @AggregationState ComomentsState other) {
        state.moments().add(other.moments());
    }

    @AggregationFunction("exact_covar_samp")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void covariance(@AggregationState ComomentsState state, BlockBuilder out) {
        writeCovariance(state.moments(), state.moments().count() - 1, out);
    }

    @AggregationFunction("exact_covar_pop")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void populationCovariance(@AggregationState ComomentsState state, BlockBuilder out) {
        writeCovariance(state.moments(), state.moments().count(), out);
    }

    @AggregationFunction("exact_corr")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void correlation(@AggregationState ComomentsState state, BlockBuilder out) {
        writeIfDefined(state.moments().correlation(), out);
    }

    @AggregationFunction("exact_regr_slope")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void slope(@AggregationState ComomentsState state, BlockBuilder out) {
        writeIfDefined(state.moments().slope(), out);
    }

    @AggregationFunction("exact_regr_intercept")
    @SqlNullable
    @OutputFunction(StandardTypes.DOUBLE)
    public static void intercept(@AggregationState ComomentsState state, BlockBuilder out) {
        writeIfDefined(state.moments().intercept(), out);
    }

    private static void writeCovariance(Comoments moments, long divisor, BlockBuilder out) {
        if (divisor < 1) {
            out.appendNull();
        } else {
            DOUBLE.writeDouble(out, moments.covariance(divisor));
        }
    }

    private static void writeIfDefined(double result, BlockBuilder out) {
        if (Double.isNaN(result)) {
            out.appendNull();
        } else {
            DOUBLE.writeDouble(out, result);
        }
    }
}
