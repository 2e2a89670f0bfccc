package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.mend.Spread.Part;
import io.trino.operator.aggregation.state.VarianceState;
import io.trino.spi.block.BlockBuilder;
import java.lang.invoke.MethodHandle;

/**
 * Mends the variances and deviations. Trino merges two parts by the distance of their means. It takes an empty part's mean for zero, and rounds a
 * mean that should not move, so equal numbers seem to vary. And it squares distances of any size, where we use a {@link Spread}.
 */
public final class VarianceMends {
    private VarianceMends() {}

    @Fault(
            is =
                    "A deviation, skewness, kurtosis, correlation or regression is wrong if the powers of its distances overflow or vanish",
            cure = "Such a state holds the deviation, and the rest in units of that",
            test = "moments")
    @Mend("operator/aggregation/state/VarianceState.update")
    public static void add(MethodHandle original, VarianceState state, double value) throws Throwable {
        if (Spread.isNeeded(partOf(state), Part.of(value))) {
            join(state, Part.of(value));
        } else {
            original.invokeExact(state, value);
        }
    }

    @Fault(
            is = "Equal numbers get a variance, a skewness or a correlation from rounding, and large ones NaN",
            cure = "While two parts are merged, their means are measured from one of them",
            test = "moments")
    @Mend("operator/aggregation/state/VarianceState.merge")
    public static void merge(MethodHandle original, VarianceState state, VarianceState other) throws Throwable {
        if (Spread.isNeeded(partOf(state), partOf(other))) {
            join(state, partOf(other));
            return;
        }
        double mean = other.getMean();
        double origin = state.getCount() == 0 ? mean : state.getMean();
        state.setMean(0);
        other.setMean(mean - origin);
        original.invokeExact(state, other);
        state.setMean(state.getMean() + origin);
        other.setMean(mean);
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/VarianceAggregation.variance")
    public static void ofSample(MethodHandle original, VarianceState state, BlockBuilder out) throws Throwable {
        write(original, state, state.getCount() - 1, 2, out);
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/VarianceAggregation.variancePop")
    public static void ofPopulation(MethodHandle original, VarianceState state, BlockBuilder out) throws Throwable {
        write(original, state, state.getCount(), 2, out);
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/VarianceAggregation.stddev")
    public static void deviationOfSample(MethodHandle original, VarianceState state, BlockBuilder out)
            throws Throwable {
        write(original, state, state.getCount() - 1, 1, out);
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/VarianceAggregation.stddevPop")
    public static void deviationOfPopulation(MethodHandle original, VarianceState state, BlockBuilder out)
            throws Throwable {
        write(original, state, state.getCount(), 1, out);
    }

    private static void write(MethodHandle original, VarianceState state, long divisor, int power, BlockBuilder out)
            throws Throwable {
        Part all = partOf(state);
        if (all.isScaled()) {
            DOUBLE.writeDouble(
                    out, Math.pow(all.deviation() * Math.sqrt((double) all.count() / (double) divisor), power));
        } else {
            original.invokeExact(state, out);
        }
    }

    private static void join(VarianceState state, Part other) {
        Spread both = Spread.of(partOf(state), other);
        state.setCount(both.count());
        state.setMean(both.mean());
        state.setM2(both.squares());
    }

    private static Part partOf(VarianceState state) {
        return new Part(state.getCount(), state.getMean(), state.getM2());
    }
}
