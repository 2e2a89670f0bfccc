package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.mend.Spread.Part;
import dev.weft.sql.trino.mend.Spread.Share;
import io.trino.operator.aggregation.state.CorrelationState;
import io.trino.operator.aggregation.state.CovarianceState;
import io.trino.operator.aggregation.state.RegressionState;
import io.trino.spi.TrinoException;
import java.lang.invoke.MethodHandle;

/**
 * Mends the aggregates of two variables as {@link VarianceMends} does the variance. A state whose x is {@link Spread scaled} holds, in the
 * place of its sum of products, the covariance divided by the deviation of x. That is of the size of y.
 */
public final class CovarianceMends {
    private CovarianceMends() {}

    private record Pair(Part x, Part y, double products) {
        static Pair of(double x, double y) {
            return new Pair(Part.of(x), Part.of(y), 0);
        }

        static Pair of(CorrelationState state) {
            return of(state, state.getM2X(), state.getM2Y());
        }

        /** A regression has no squares of y. Its products too show whether y has varied so much that a short distance does not count. */
        static Pair of(RegressionState state) {
            return of(state, state.getM2X(), Math.abs(state.getC2()));
        }

        private static Pair of(CovarianceState state, double squaresOfX, double squaresOfY) {
            return new Pair(
                    new Part(state.getCount(), state.getMeanX(), squaresOfX),
                    new Part(state.getCount(), state.getMeanY(), squaresOfY),
                    state.getC2());
        }

        boolean needsScaling(Pair other) {
            return !(Spread.isPlain(x, other.x) && Spread.isPlain(y, other.y))
                    && !Spread.isTrivial(x, other.x)
                    && !Spread.isTrivial(y, other.y);
        }

        double productsWithin(Share share) {
            return share.weight() * share.deviation() * x.standardized(products, 1);
        }
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/state/CorrelationState.update")
    public static void addToCorrelation(MethodHandle original, CorrelationState state, double x, double y)
            throws Throwable {
        if (Pair.of(state).needsScaling(Pair.of(x, y))) {
            join(state, Pair.of(x, y));
        } else {
            original.invokeExact(state, x, y);
        }
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/state/RegressionState.update")
    public static void addToRegression(MethodHandle original, RegressionState state, double x, double y)
            throws Throwable {
        if (Pair.of(state).needsScaling(Pair.of(x, y))) {
            join(state, Pair.of(x, y));
        } else {
            original.invokeExact(state, x, y);
        }
    }

    @Fault.SameAs("VarianceMends.merge")
    @Mend("operator/aggregation/state/CorrelationState.merge")
    public static void mergeCorrelations(MethodHandle original, CorrelationState state, CorrelationState other)
            throws Throwable {
        if (Pair.of(state).needsScaling(Pair.of(other))) {
            join(state, Pair.of(other));
        } else {
            takeMeansIfEmpty(state, other);
            original.invokeExact(state, other);
        }
    }

    @Fault.SameAs("VarianceMends.merge")
    @Mend("operator/aggregation/state/RegressionState.merge")
    public static void mergeRegressions(MethodHandle original, RegressionState state, RegressionState other)
            throws Throwable {
        if (Pair.of(state).needsScaling(Pair.of(other))) {
            join(state, Pair.of(other));
        } else {
            takeMeansIfEmpty(state, other);
            original.invokeExact(state, other);
        }
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/state/CorrelationState.getCorrelation")
    public static double correlation(MethodHandle original, CorrelationState state) throws Throwable {
        Pair all = Pair.of(state);
        return all.x().isScaled() ? all.products() / all.y().deviation() : (double) original.invokeExact(state);
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/state/RegressionState.getRegressionSlope")
    public static double slope(MethodHandle original, RegressionState state) throws Throwable {
        Pair all = Pair.of(state);
        return all.x().isScaled()
                ? inRange(all.products() / all.x().deviation(), state)
                : (double) original.invokeExact(state);
    }

    /** The slope may be beyond a double although the intercept is not. */
    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/state/RegressionState.getRegressionIntercept")
    public static double intercept(MethodHandle original, RegressionState state) throws Throwable {
        Pair all = Pair.of(state);
        return all.x().isScaled()
                ? inRange(
                        Math.fma(
                                -all.products(),
                                all.x().mean() / all.x().deviation(),
                                all.y().mean()),
                        state)
                : (double) original.invokeExact(state);
    }

    /** Trino would make NULL of an infinity, which says that x does not vary. */
    private static double inRange(double result, RegressionState state) {
        if (Double.isInfinite(result) && hasFiniteMeans(state)) {
            throw new TrinoException(
                    NUMERIC_VALUE_OUT_OF_RANGE,
                    "The slope or the intercept is beyond the range of a double; scale the numbers");
        }
        return result;
    }

    @Fault(
            is = "A covariance of finite numbers is NaN or infinite if its sum of products overflows",
            cure = "It fails",
            test = "moments")
    @Mend("operator/aggregation/state/CovarianceState.update")
    public static void addToCovariance(MethodHandle original, CovarianceState state, double x, double y)
            throws Throwable {
        boolean finite = hasFiniteMeans(state) && Double.isFinite(x) && Double.isFinite(y);
        original.invokeExact(state, x, y);
        refuseOverflow(finite, state);
    }

    @Fault.SameAs("VarianceMends.merge")
    @Mend("operator/aggregation/state/CovarianceState.merge")
    public static void mergeCovariances(MethodHandle original, CovarianceState state, CovarianceState other)
            throws Throwable {
        boolean finite = hasFiniteMeans(state) && hasFiniteMeans(other);
        takeMeansIfEmpty(state, other);
        original.invokeExact(state, other);
        refuseOverflow(finite, state);
    }

    private static void refuseOverflow(boolean ofFiniteNumbers, CovarianceState state) {
        if (ofFiniteNumbers && !(hasFiniteMeans(state) && Double.isFinite(state.getC2()))) {
            throw new TrinoException(
                    NUMERIC_VALUE_OUT_OF_RANGE, "The numbers are too far apart for a covariance; scale them down");
        }
    }

    private static boolean hasFiniteMeans(CovarianceState state) {
        return Double.isFinite(state.getMeanX()) && Double.isFinite(state.getMeanY());
    }

    /** These states already move their means only by the distance. */
    private static void takeMeansIfEmpty(CovarianceState state, CovarianceState other) {
        if (state.getCount() == 0) {
            state.setMeanX(other.getMeanX());
            state.setMeanY(other.getMeanY());
        }
    }

    private static void join(CorrelationState state, Pair other) {
        Pair own = Pair.of(state);
        state.setM2Y(Spread.of(own.y(), other.y()).squares());
        state.setM2X(joinProducts(state, own, other).squares());
    }

    private static void join(RegressionState state, Pair other) {
        state.setM2X(joinProducts(state, Pair.of(state), other).squares());
    }

    /** @return the spread of x */
    private static Spread joinProducts(CovarianceState state, Pair first, Pair second) {
        Spread x = Spread.of(first.x(), second.x());
        Spread y = Spread.of(first.y(), second.y());
        double between = 2 * x.second().weight() * x.second().offset() * y.halfDistance();
        state.setC2(first.productsWithin(x.first()) + second.productsWithin(x.second()) + between);
        state.setCount(x.count());
        state.setMeanX(x.mean());
        state.setMeanY(y.mean());
        return x;
    }
}
