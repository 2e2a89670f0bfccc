package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.operator.aggregation.state.CentralMomentsState;
import io.trino.operator.aggregation.state.CorrelationState;
import io.trino.operator.aggregation.state.CovarianceState;
import io.trino.operator.aggregation.state.RegressionState;
import io.trino.operator.aggregation.state.VarianceState;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.lang.invoke.MethodHandle;

/**
 * Mends the variances, correlations and their relatives. Trino merges two parts by the distance of their means. It takes an empty
 * part's mean for zero, and rounds a mean that should not move. So equal numbers seem to vary, and large ones overflow.
 */
public final class MomentMends {
    private MomentMends() {}

    @Fault(
            is = "Equal numbers get a variance, a skewness or a correlation from rounding, and large ones NaN",
            cure = "While two parts are merged, their means are measured from one of them",
            test = "moments")
    @Mend("operator/aggregation/state/VarianceState.merge")
    public static void mergeVariances(MethodHandle original, VarianceState state, VarianceState other)
            throws Throwable {
        double mean = other.getMean();
        double origin = state.getCount() == 0 ? mean : state.getMean();
        state.setMean(0);
        other.setMean(mean - origin);
        original.invokeExact(state, other);
        state.setMean(state.getMean() + origin);
        other.setMean(mean);
    }

    @Fault.SameAs("MomentMends.mergeVariances")
    @Mend("operator/aggregation/state/CentralMomentsState.merge")
    public static void mergeMoments(MethodHandle original, CentralMomentsState state, CentralMomentsState other)
            throws Throwable {
        double mean = other.getM1();
        double origin = state.getCount() == 0 ? mean : state.getM1();
        state.setM1(0);
        other.setM1(mean - origin);
        original.invokeExact(state, other);
        state.setM1(state.getM1() + origin);
        other.setM1(mean);
    }

    @Fault.SameAs("MomentMends.mergeVariances")
    @Mend("operator/aggregation/state/CovarianceState.merge")
    public static void mergeCovariances(MethodHandle original, CovarianceState state, CovarianceState other)
            throws Throwable {
        takeMeansIfEmpty(state, other);
        original.invokeExact(state, other);
    }

    @Fault.SameAs("MomentMends.mergeVariances")
    @Mend("operator/aggregation/state/CorrelationState.merge")
    public static void mergeCorrelations(MethodHandle original, CorrelationState state, CorrelationState other)
            throws Throwable {
        takeMeansIfEmpty(state, other);
        original.invokeExact(state, other);
    }

    @Fault.SameAs("MomentMends.mergeVariances")
    @Mend("operator/aggregation/state/RegressionState.merge")
    public static void mergeRegressions(MethodHandle original, RegressionState state, RegressionState other)
            throws Throwable {
        takeMeansIfEmpty(state, other);
        original.invokeExact(state, other);
    }

    /** These three already move their means only by the distance. */
    private static void takeMeansIfEmpty(CovarianceState state, CovarianceState other) {
        if (state.getCount() == 0) {
            state.setMeanX(other.getMeanX());
            state.setMeanY(other.getMeanY());
        }
    }

    @Fault(
            is = "A correlation or a slope is 0 or NULL if a sum of squares overflows",
            cure = "It fails",
            test = "moments")
    @Mend("operator/aggregation/state/CorrelationState.getCorrelation")
    public static double correlation(MethodHandle original, CorrelationState state) throws Throwable {
        refuseOverflow(state.getM2X());
        refuseOverflow(state.getM2Y());
        return (double) original.invokeExact(state);
    }

    @Fault.SameAs("MomentMends.correlation")
    @Mend("operator/aggregation/state/RegressionState.getRegressionSlope")
    public static double slope(MethodHandle original, RegressionState state) throws Throwable {
        refuseOverflow(state.getM2X());
        return (double) original.invokeExact(state);
    }

    /** An infinity among the numbers themselves makes their squares NaN, and passes. */
    private static void refuseOverflow(double squares) {
        if (Double.isInfinite(squares)) {
            throw new TrinoException(
                    StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "The numbers are too far apart to be squared; scale them down");
        }
    }
}
