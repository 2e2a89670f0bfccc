package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.mend.Spread.Part;
import dev.weft.sql.trino.mend.Spread.Share;
import io.trino.operator.aggregation.state.CentralMomentsState;
import io.trino.spi.block.BlockBuilder;
import java.lang.invoke.MethodHandle;

/** Mends skewness and kurtosis as {@link VarianceMends} does the variance. A {@link Spread scaled} state holds the standardized third and fourth moments. */
public final class MomentMends {
    private MomentMends() {}

    /** The means of the third and fourth powers of the distances, in units of the deviation. */
    private record Shape(double third, double fourth) {
        static Shape of(CentralMomentsState state) {
            Part part = partOf(state);
            return new Shape(part.standardized(state.getM3(), 3), part.standardized(state.getM4(), 4));
        }

        /** What a part of this shape adds to the shape of the whole, by the binomial theorem. */
        Shape within(Share share) {
            double offset = share.offset();
            double squares = share.deviation() * share.deviation();
            double cubes = squares * share.deviation() * third;
            return new Shape(
                    share.weight() * (cubes + offset * (3 * squares + offset * offset)),
                    share.weight()
                            * (squares * squares * fourth
                                    + offset * (4 * cubes + offset * (6 * squares + offset * offset))));
        }
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/state/CentralMomentsState.update")
    public static void add(MethodHandle original, CentralMomentsState state, double value) throws Throwable {
        if (Spread.isNeeded(partOf(state), Part.of(value))) {
            join(state, Part.of(value), new Shape(0, 0));
            return;
        }
        if (state.getCount() == 0) {
            // Trino would square its distance from zero.
            state.setM1(value);
        }
        original.invokeExact(state, value);
    }

    @Fault.SameAs("VarianceMends.merge")
    @Mend("operator/aggregation/state/CentralMomentsState.merge")
    public static void merge(MethodHandle original, CentralMomentsState state, CentralMomentsState other)
            throws Throwable {
        if (state.getCount() == 0) {
            state.setCount(other.getCount());
            state.setM1(other.getM1());
            setSums(state, other.getM2(), other.getM3(), other.getM4());
        } else if (Spread.isNeeded(partOf(state), partOf(other))) {
            join(state, partOf(other), Shape.of(other));
        } else {
            double mean = other.getM1();
            double origin = state.getM1();
            state.setM1(0);
            other.setM1(mean - origin);
            original.invokeExact(state, other);
            state.setM1(state.getM1() + origin);
            other.setM1(mean);
        }
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/CentralMomentsAggregation.skewness")
    public static void skewness(MethodHandle original, CentralMomentsState state, BlockBuilder out) throws Throwable {
        write(original, state, out);
    }

    @Fault.SameAs("VarianceMends.add")
    @Mend("operator/aggregation/CentralMomentsAggregation.kurtosis")
    public static void kurtosis(MethodHandle original, CentralMomentsState state, BlockBuilder out) throws Throwable {
        write(original, state, out);
    }

    /** Shows Trino numbers of the same shape whose deviation is 1. A window goes on with the state afterwards. */
    private static void write(MethodHandle original, CentralMomentsState state, BlockBuilder out) throws Throwable {
        Part all = partOf(state);
        if (all.isScaled()) {
            Shape shape = Shape.of(state);
            double count = (double) all.count();
            setSums(state, count, count * shape.third(), count * shape.fourth());
            original.invokeExact(state, out);
            setSums(state, all.squares(), shape.third(), shape.fourth());
        } else {
            original.invokeExact(state, out);
        }
    }

    private static void join(CentralMomentsState state, Part other, Shape shapeOfOther) {
        Spread both = Spread.of(partOf(state), other);
        Shape first = Shape.of(state).within(both.first());
        Shape second = shapeOfOther.within(both.second());
        state.setCount(both.count());
        state.setM1(both.mean());
        setSums(state, both.squares(), first.third() + second.third(), first.fourth() + second.fourth());
    }

    private static void setSums(CentralMomentsState state, double second, double third, double fourth) {
        state.setM2(second);
        state.setM3(third);
        state.setM4(fourth);
    }

    private static Part partOf(CentralMomentsState state) {
        return new Part(state.getCount(), state.getM1(), state.getM2());
    }
}
