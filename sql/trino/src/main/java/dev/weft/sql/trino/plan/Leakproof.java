package dev.weft.sql.trino.plan;

import com.google.common.collect.Streams;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.sql.DynamicFilters;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Case;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.In;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrExpressions.Comparison;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Logical;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.plan.ExchangeNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.GroupIdNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.OffsetNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SetOperationNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.TopNNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.ValuesNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Tells which expressions can be evaluated on hidden rows without giving anything away, because they cannot fail. This is
 * a short list of what is known to be safe. Trino's own test takes every lambda and every cast to text for safe.
 */
final class Leakproof {
    private static final Set<String> FUNCTIONS = Set.of("$not", "$like");

    private Leakproof() {}

    static boolean test(Expression expression) {
        return switch (expression) {
            case Reference _, Constant _ -> true;
            case IsNull _, Logical _, Coalesce _, Case _ -> operandsAreLeakproof(expression);
            case In in -> isScalar(in.value()) && operandsAreLeakproof(in);
            case Cast cast -> widens(cast.expression().type(), cast.type()) && operandsAreLeakproof(cast);
            case Call call
            when IrExpressions.matchComparison(call) instanceof Comparison comparison ->
                isScalar(comparison.left()) && operandsAreLeakproof(call);
            case Call call ->
                (FUNCTIONS.contains(call.function().name().functionName()) || DynamicFilters.isDynamicFilter(call))
                        && operandsAreLeakproof(call);
            default -> false;
        };
    }

    /** Whether a step quotes no row in an error, unless one of the expressions does that Trino's extractor finds in it. */
    static boolean isSafeBesidesExpressions(PlanNode node) {
        return switch (node) {
            // The readers of attached files quote the values that they cannot convert.
            case TableScanNode scan -> scan.getTable().connectorHandle() instanceof ScanHandle;
            case FilterNode _, ProjectNode _, ValuesNode _, JoinNode _, UnionNode _, BarrierNode _ -> true;
            case SortNode _, TopNNode _, LimitNode _, OffsetNode _ -> true;
            default -> false;
        };
    }

    /** The symbols of a plan that are computed, at any remove, by an expression that is not leakproof. */
    static Set<Symbol> fallibleSymbols(PlanNode node) {
        Set<Symbol> fallible = new HashSet<>();
        node.getSources().forEach(source -> fallible.addAll(fallibleSymbols(source)));
        BiConsumer<Symbol, Expression> define = (symbol, expression) -> {
            if (!test(expression) || !Collections.disjoint(SymbolsExtractor.extractUnique(expression), fallible)) {
                fallible.add(symbol);
            }
        };
        BiConsumer<Symbol, Symbol> rename = (symbol, input) -> define.accept(symbol, input.toSymbolReference());
        switch (node) {
            case ProjectNode project -> project.getAssignments().forEach(define);
            case SetOperationNode union -> union.getSymbolMapping().forEach(rename);
            case GroupIdNode sets -> sets.getGroupingColumns().forEach(rename);
            case ExchangeNode exchange ->
                exchange.getInputs()
                        .forEach(inputs ->
                                Streams.forEachPair(exchange.getOutputSymbols().stream(), inputs.stream(), rename));
            default -> {}
        }
        return fallible;
    }

    private static boolean operandsAreLeakproof(Expression expression) {
        return expression.children().stream().allMatch(Leakproof::test);
    }

    /** Whether values of a type can be compared without failing. Comparing arrays or rows fails if they hold a null. */
    private static boolean isScalar(Expression expression) {
        return !(expression.type() instanceof ArrayType
                || expression.type() instanceof MapType
                || expression.type() instanceof RowType);
    }

    private static boolean widens(Type from, Type to) {
        return (from instanceof VarcharType && to instanceof VarcharType)
                || (from instanceof IntegerType && to instanceof BigintType)
                || ((from instanceof IntegerType || from instanceof BigintType || from instanceof RealType)
                        && to instanceof DoubleType);
    }
}
