package dev.weft.sql.trino.window;

import static java.lang.invoke.MethodType.methodType;

import com.google.common.base.Throwables;
import io.trino.metadata.ResolvedFunction;
import io.trino.operator.window.InternalWindowIndex;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.function.AccumulatorState;
import io.trino.spi.function.AccumulatorStateFactory;
import io.trino.spi.function.AggregationImplementation;
import io.trino.spi.function.AggregationImplementation.AccumulatorStateDescriptor;
import io.trino.spi.type.DecimalType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Drives an aggregate's own functions. A state is an array of Trino's, or null while it has taken no row, since Trino never combines an empty one. */
public final class AggregateStates {
    private static final Set<String> OF_ONE_ARGUMENT = Set.of(
            "min",
            "max",
            "variance",
            "var_samp",
            "var_pop",
            "stddev",
            "stddev_samp",
            "stddev_pop",
            "skewness",
            "kurtosis",
            "geometric_mean",
            "bool_and",
            "bool_or",
            "every",
            "bitwise_and_agg",
            "bitwise_or_agg",
            "bitwise_xor_agg",
            "checksum");
    private static final Set<String> OF_TWO_ARGUMENTS =
            Set.of("min_by", "max_by", "corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept");

    private final AccumulatorStateFactory<?>[] factories;
    private final int lastArgument;
    private final boolean skipsNullFirst;
    private final boolean skipsNullLast;
    private final MethodHandle input;
    private final MethodHandle combine;
    private final MethodHandle output;

    /**
     * Whether an aggregate's states are small, and combining two gives what reading on would, ties included, and leaves the second as it was. The sums
     * and averages that are not named here can take rows out again, and need no tree.
     */
    public static boolean canCombine(ResolvedFunction function) {
        String name = function.name().functionName();
        int arguments = function.signature().getArity();
        return name.startsWith("exact_")
                || (arguments == 1 && OF_ONE_ARGUMENT.contains(name))
                || (arguments == 2 && OF_TWO_ARGUMENTS.contains(name))
                || ((name.equals("sum") || name.equals("avg"))
                        && function.signature().getReturnType() instanceof DecimalType);
    }

    public AggregateStates(ResolvedFunction function, AggregationImplementation implementation) {
        factories = implementation.getAccumulatorStateDescriptors().stream()
                .map(AccumulatorStateDescriptor::getFactory)
                .toArray(AccumulatorStateFactory<?>[]::new);
        lastArgument = function.signature().getArity() - 1;
        skipsNullFirst = !function.functionNullability().isArgumentNullable(0);
        skipsNullLast = !function.functionNullability().isArgumentNullable(lastArgument);

        // An aggregate of one argument is given it twice, so that all have one shape.
        List<Class<?>> argument = List.of(ValueBlock.class, int.class);
        MethodHandle ofRow = withState(implementation.getInputFunction(), 0);
        input = (lastArgument == 0 ? MethodHandles.dropArguments(ofRow, 3, argument) : ofRow)
                .asType(methodType(void.class, AccumulatorState[].class)
                        .appendParameterTypes(argument)
                        .appendParameterTypes(argument));
        combine = withState(withState(implementation.getCombineFunction().orElseThrow(), 0), 1);
        output = withState(implementation.getOutputFunction(), 0);
    }

    private MethodHandle withState(MethodHandle function, int place) {
        return function.asSpreader(place, AccumulatorState[].class, factories.length);
    }

    /** About what a state takes. A minimum or maximum of any size only points into its partition's pages. */
    long bytes() {
        return Arrays.stream(create())
                .mapToLong(AccumulatorState::getEstimatedSize)
                .sum();
    }

    /** Returns the state with one more row. */
    AccumulatorState @Nullable [] add(AccumulatorState @Nullable [] state, InternalWindowIndex rows, int row) {
        int place = rows.getRawBlockPosition(row);
        Block first = rows.getRawBlock(0, row);
        Block last = lastArgument == 0 ? first : rows.getRawBlock(lastArgument, row);
        if ((skipsNullFirst && first.isNull(place)) || (skipsNullLast && last.isNull(place))) {
            return state;
        }
        AccumulatorState[] target = state == null ? create() : state;
        try {
            input.invokeExact(
                    target,
                    first.getUnderlyingValueBlock(),
                    first.getUnderlyingValuePosition(place),
                    last.getUnderlyingValueBlock(),
                    last.getUnderlyingValuePosition(place));
        } catch (Throwable e) {
            throw unchecked(e);
        }
        return target;
    }

    /** Returns the state with the later rows of another, which it does not change or keep. */
    AccumulatorState @Nullable [] add(AccumulatorState @Nullable [] state, AccumulatorState @Nullable [] later) {
        if (later == null) {
            return state;
        }
        AccumulatorState[] target = state == null ? create() : state;
        try {
            combine.invokeExact(target, later);
        } catch (Throwable e) {
            throw unchecked(e);
        }
        return target;
    }

    void write(AccumulatorState @Nullable [] state, BlockBuilder out) {
        AccumulatorState[] source = state == null ? create() : state;
        try {
            output.invokeExact(source, out);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    private AccumulatorState[] create() {
        var state = new AccumulatorState[factories.length];
        for (int part = 0; part < state.length; part++) {
            state[part] = (AccumulatorState) factories[part].createSingleState();
        }
        return state;
    }

    private static RuntimeException unchecked(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new IllegalStateException(failure);
    }
}
