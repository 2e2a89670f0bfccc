package dev.weft.sql.trino.plan;

import static io.trino.sql.planner.plan.FrameBoundType.UNBOUNDED_FOLLOWING;
import static io.trino.sql.planner.plan.FrameBoundType.UNBOUNDED_PRECEDING;

import dev.weft.sql.spi.table.SystemTables;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import io.trino.connector.system.GlobalSystemConnector;
import io.trino.metadata.ResolvedFunction;
import io.trino.metadata.TableHandle;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.Type;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.EnforceSingleRowNode;
import io.trino.sql.planner.plan.ExceptNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.GroupIdNode;
import io.trino.sql.planner.plan.IntersectNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableFunctionNode.TableArgumentProperties;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.ValuesNode;
import io.trino.sql.planner.plan.WindowFrameType;
import io.trino.sql.planner.plan.WindowNode;
import java.util.List;

/**
 * Tells which plan nodes are <i>steady</i>: given the same rows in any order, they give the same rows, once their aggregates are exact.
 * What is not known to be steady is not, which costs time and never a right answer.
 */
final class Steadiness {
    private Steadiness() {}

    static boolean isSteady(PlanNode node) {
        boolean steady = switch (node) {
            case ProjectNode _, FilterNode _, ValuesNode _, JoinNode _, ApplyNode _, CorrelatedJoinNode _ -> true;
            case UnnestNode _, GroupIdNode _, EnforceSingleRowNode _, SortNode _, UnionNode _ -> true;
            case TableScanNode scan -> !isOfTheSystem(scan.getTable());
            case LimitNode limit -> limit.isWithTies();
            case IntersectNode _, ExceptNode _ -> hasNoTwins(node.getOutputSymbols());
            case AggregationNode groups ->
                hasNoTwins(groups.getGroupingKeys())
                        && groups.getAggregations().values().stream().allMatch(Steadiness::isSteady);
            case WindowNode window ->
                window.getWindowFunctions().values().stream().allMatch(Steadiness::isSteady);
            case TableFunctionNode function ->
                function.getTableArgumentProperties().stream().allMatch(TableArgumentProperties::rowSemantics);
            default -> false;
        };
        return steady
                && ExpressionExtractor.extractExpressionsNonRecursive(node).stream()
                        .noneMatch(RefuseNondeterminism::hasChance);
    }

    /** The system's tables change from one reading to the next. */
    private static boolean isOfTheSystem(TableHandle table) {
        return table.catalogHandle().equals(GlobalSystemConnector.CATALOG_HANDLE)
                || table.connectorHandle() instanceof ScanHandle scan
                        && scan.name().getSchemaName().equals(SystemTables.SCHEMA);
    }

    private static boolean isSteady(Aggregation call) {
        ResolvedFunction function = call.getResolvedFunction();
        boolean keepsSomeTwin = call.isDistinct() && call.getArguments().size() > 1;
        return MakeAggregatesExact.hasExactVersion(function) || ignoresOrder(function) && !keepsSomeTwin;
    }

    /** Over a window, sums and means of numbers are exact as they are. */
    private static boolean isSteady(WindowNode.Function call) {
        ResolvedFunction function = call.getResolvedFunction();
        String name = function.name().functionName();
        Type result = function.signature().getReturnType();
        WindowNode.Frame frame = call.getFrame();
        boolean seesPositions = frame.getType() == WindowFrameType.ROWS
                && !(frame.getStartType() == UNBOUNDED_PRECEDING && frame.getEndType() == UNBOUNDED_FOLLOWING);
        boolean exactSum = (name.equals("sum") || name.equals("avg"))
                && (result instanceof DoubleType || result instanceof RealType)
                && !call.isDistinct()
                && call.getOrderingScheme().isEmpty();
        return BreakTies.BY_PEERS.contains(name)
                || !seesPositions && (exactSum || ignoresOrder(function) && !Twins.occurIn(result));
    }

    /** The entries of a histogram come in any order. */
    private static boolean ignoresOrder(ResolvedFunction function) {
        return MakeAggregatesExact.ignoresOrder(function)
                && !function.name().functionName().equals("histogram");
    }

    private static boolean hasNoTwins(List<Symbol> columns) {
        return columns.stream().noneMatch(column -> Twins.occurIn(column.type()));
    }
}
