package dev.weft.sql.trino.plan;

import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.NumberType.NUMBER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.type.IntervalDayTimeType.INTERVAL_DAY_TIME;

import com.google.common.collect.Maps;
import io.trino.metadata.Metadata;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.function.FunctionKind;
import io.trino.spi.type.Type;
import io.trino.sql.analyzer.TypeDescriptorProvider;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Leaves only aggregates whose results do not depend on the order of their rows. Floating-point ones are replaced by
 * their exact versions. Any that is not known to be safe is refused.
 */
record MakeAggregatesExact(Metadata metadata) implements PlanOptimizer {
    static final String EXACT = "exact_";

    private static final Set<String> ARITHMETIC =
            Set.of("sum", "avg", "variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");

    /** Not approx_distinct: near 256 values its sketch turns from exact to dense sooner or later, as rows are split. */
    private static final Set<String> ORDER_FREE = Set.of(
            "count",
            "count_if",
            "min",
            "max",
            "bool_and",
            "bool_or",
            "every",
            "bitwise_and_agg",
            "bitwise_or_agg",
            "bitwise_xor_agg",
            "checksum",
            "histogram");

    static final Set<String> SAFE_WHEN_ORDERED =
            Set.of("array_agg", "listagg", "map_agg", "multimap_agg", "max_by", "min_by");

    /** {@link OrderAggregateResults} breaks their ties. */
    static final Set<String> BY_KEY = Set.of("max_by", "min_by");

    /** Their exact versions take only doubles, so {@link OrderAggregateResults} puts those in, between casts. */
    static final Set<String> OF_PAIRS = Set.of("corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept");

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case AggregationNode aggregation -> exact(aggregation);
            case WindowNode window ->
                new WindowNode(
                        window.getId(),
                        window.getSource(),
                        window.getSpecification(),
                        Maps.transformValues(window.getWindowFunctions(), this::exact),
                        window.getPrePartitionedInputs(),
                        window.getPreSortedOrderPrefix());
            default -> node;
        });
    }

    AggregationNode exact(AggregationNode node) {
        return AggregationNode.builderFrom(node)
                .setAggregations(Maps.transformValues(node.getAggregations(), this::exact))
                .build();
    }

    /** Whether an aggregate rounds at each row, and has a version that rounds only once. */
    static boolean hasExactVersion(ResolvedFunction function) {
        String name = function.name().functionName();
        Type result = function.signature().getReturnType();
        boolean summedInADouble = name.equals("avg") && result.equals(INTERVAL_DAY_TIME);
        return summedInADouble || ARITHMETIC.contains(name) && (result.equals(DOUBLE) || result.equals(REAL));
    }

    static boolean ignoresOrder(ResolvedFunction function) {
        String name = function.name().functionName();
        Type result = function.signature().getReturnType();
        // The other sums are of integers, decimals and intervals, which lose nothing, or of matrices and NUMBERs, which
        // do.
        return ARITHMETIC.contains(name) && !hasExactVersion(function) && result.isOrderable() && !result.equals(NUMBER)
                || ORDER_FREE.contains(name)
                || name.startsWith(EXACT);
    }

    private Aggregation exact(Aggregation call) {
        return new Aggregation(
                exact(call.getResolvedFunction(), call.getOrderingScheme().isPresent()),
                call.getArguments(),
                call.isDistinct(),
                call.getFilter(),
                total(call.getResolvedFunction(), call.getOrderingScheme(), call.getArguments()),
                call.getMask());
    }

    private WindowNode.Function exact(WindowNode.Function call) {
        if (call.getResolvedFunction().functionKind() != FunctionKind.AGGREGATE) {
            return call;
        }
        return new WindowNode.Function(
                exact(call.getResolvedFunction(), call.getOrderingScheme().isPresent()),
                call.getArguments(),
                total(call.getResolvedFunction(), call.getOrderingScheme(), call.getArguments()),
                call.getFrame(),
                call.isIgnoreNulls(),
                call.isDistinct());
    }

    private ResolvedFunction exact(ResolvedFunction function, boolean ordered) {
        String name = function.name().functionName();
        Type result = function.signature().getReturnType();
        if (hasExactVersion(function)) {
            return metadata.resolveBuiltinFunction(
                    EXACT + name,
                    TypeDescriptorProvider.fromTypes(function.signature().getArgumentTypes()));
        }
        if (ignoresOrder(function)
                || BY_KEY.contains(name)
                || OF_PAIRS.contains(name)
                || (SAFE_WHEN_ORDERED.contains(name) && ordered)) {
            return function;
        }
        String advice = switch (name) {
            case "approx_distinct" -> "; count(DISTINCT value) does not";
            case String _
            when result.equals(NUMBER) && ARITHMETIC.contains(name) -> "; cast its argument to DOUBLE or DECIMAL";
            default -> SAFE_WHEN_ORDERED.contains(name) ? "; give it an ORDER BY" : "";
        };
        String spelling =
                name.equals("any_value") || name.equals("arbitrary") ? "arbitrary() or any_value()" : name + "()";
        throw Unrepeatable.because(spelling, "its result depends on the order in which rows arrive" + advice);
    }

    private static Optional<OrderingScheme> total(
            ResolvedFunction function, Optional<OrderingScheme> order, List<Expression> arguments) {
        String name = function.name().functionName();
        if (!SAFE_WHEN_ORDERED.contains(name) || order.isEmpty()) {
            return order;
        }
        List<Symbol> values = arguments.stream()
                .filter(Reference.class::isInstance)
                .map(Symbol::from)
                .toList();
        return BreakTies.total(order, values, name + "()");
    }
}
