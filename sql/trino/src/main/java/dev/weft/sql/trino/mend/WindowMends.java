package dev.weft.sql.trino.mend;

import com.google.common.base.Suppliers;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.window.AggregateStates;
import dev.weft.sql.trino.window.IgnoringNulls;
import dev.weft.sql.trino.window.MovingAggregate;
import dev.weft.sql.trino.window.WindowMemory;
import io.trino.metadata.ResolvedFunction;
import io.trino.operator.DriverContext;
import io.trino.operator.Operator;
import io.trino.operator.aggregation.DistinctWindowAccumulator;
import io.trino.operator.aggregation.OrderedWindowAccumulator;
import io.trino.spi.function.WindowAccumulator;
import io.trino.spi.function.WindowFunction;
import io.trino.spi.function.WindowFunctionSupplier;
import io.trino.spi.function.WindowIndex;
import io.trino.sql.PlannerContext;
import io.trino.sql.planner.LocalExecutionPlanner;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Keeps window functions from reading the same rows again for each row. */
public final class WindowMends {
    private WindowMends() {}

    @Fault(
            is = "A moving minimum, maximum or deviation, and most other aggregates, read each frame anew",
            cure = "`FrameTree` combines the states of its parts",
            test = "`MovingFramesTest`")
    @Mend("sql/planner/LocalExecutionPlanner$Visitor.windowAggregationFunctionSupplier")
    public static WindowFunctionSupplier combineStates(
            MethodHandle original,
            Object visitor,
            ResolvedFunction function,
            List<Class<?>> lambdas,
            Function<List<Supplier<Object>>, WindowAccumulator> accumulators)
            throws Throwable {
        var usual = (WindowFunctionSupplier) original.invoke(visitor, function, lambdas, accumulators);
        if (!AggregateStates.canCombine(function) || needsAllRows(accumulators.apply(List.of()))) {
            return usual;
        }
        PlannerContext planner = PrivateField.<PlannerContext>of(LocalExecutionPlanner.class, "plannerContext")
                .get(PrivateField.read(visitor, "this$0"));
        Supplier<AggregateStates> states = Suppliers.memoize(() ->
                new AggregateStates(function, planner.getFunctionManager().getAggregationImplementation(function)));
        return new WindowFunctionSupplier() {
            @Override
            public WindowFunction createWindowFunction(boolean ignoresNulls, List<Supplier<Object>> providers) {
                return new MovingAggregate(usual.createWindowFunction(ignoresNulls, providers), states);
            }

            @Override
            public List<Class<?>> getLambdaInterfaces() {
                return lambdas;
            }
        };
    }

    private static boolean needsAllRows(WindowAccumulator accumulator) {
        return accumulator instanceof DistinctWindowAccumulator || accumulator instanceof OrderedWindowAccumulator;
    }

    @Fault.SameAs("WindowMends.combineStates")
    @Mend("operator/WindowOperator$WindowOperatorFactory.createOperator")
    public static Operator bookMemory(MethodHandle original, Object factory, DriverContext driver) throws Throwable {
        return WindowMemory.of(() -> (Operator) original.invoke(factory, driver));
    }

    @Fault(
            is = "`IGNORE NULLS` searches a run of NULLs anew for each row",
            cure = "`IgnoringNulls` numbers the values once",
            test = "`MovingFramesTest`")
    @Mend("operator/window/ReflectionWindowFunctionSupplier.createWindowFunction")
    public static WindowFunction numberValues(
            MethodHandle original, Object supplier, boolean ignoresNulls, List<?> lambdas) throws Throwable {
        var usual = (WindowFunction) original.invoke(supplier, ignoresNulls, lambdas);
        return ignoresNulls
                ? IgnoringNulls.inPlaceOf(usual, PrivateField.<Integer>read(supplier, "argumentCount"))
                : usual;
    }

    @Fault(
            is = "An aggregate with an `ORDER BY` sorts a frame again for each row that has it",
            cure = "Adding no rows changes nothing",
            test = "`MovingFramesTest`")
    @Mend("operator/aggregation/OrderedWindowAccumulator.addInput")
    public static void sortOnce(MethodHandle original, Object accumulator, WindowIndex rows, int first, int last)
            throws Throwable {
        if (first <= last) {
            original.invoke(accumulator, rows, first, last);
        }
    }
}
