package dev.weft.sql.trino.plan;

import static io.trino.operator.scalar.TryFunction.TRY_FUNCTION_NAME;
import static io.trino.sql.planner.optimizations.PlanNodeSearcher.searchFrom;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.weft.sql.tables.connector.handle.ChangeReads;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import io.trino.cost.CachingStatsProvider;
import io.trino.cost.StatsCalculator;
import io.trino.metadata.Metadata;
import io.trino.operator.project.PageFilter;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SourcePage;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.MergeProcessorNode;
import io.trino.sql.planner.plan.MergeWriterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SemiJoinNode;
import io.trino.sql.planner.plan.TableScanNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tells the connector which rows of its own table a DELETE, UPDATE or MERGE depends on, so that it conflicts only with changes to those.
 * The keys of a join reach the connector as a dynamic filter, which only the left side gets. So a small source goes on the right, however
 * small the target.
 */
record TellConditions(Metadata metadata, StatsCalculator statistics, PageFunctionCompiler compiler)
        implements PlanOptimizer {
    private static final double SMALL_SOURCE_ROWS = 100_000;

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        Optional<PlanNode> writer =
                searchFrom(plan).whereIsInstanceOfAny(MergeWriterNode.class).findFirst();
        List<TableScanNode> scans = writer.map(TellConditions::scansIn).orElse(List.of());
        List<TableScanNode> targets =
                scans.stream().filter(TableScanNode::isUpdateTarget).toList();
        if (targets.size() != 1 || !(targets.getFirst().getTable().connectorHandle() instanceof ScanHandle table)) {
            return plan;
        }
        List<ChangeReads.Read> reads = scans.stream()
                .filter(scan -> scan.getTable().connectorHandle() instanceof ScanHandle other
                        && other.name().equals(table.name())
                        && other.version().isEmpty())
                .map(scan -> read(writer.orElseThrow(), scan, context))
                .toList();
        metadata.getInfo(
                context.session(), targets.getFirst().getTable().withConnectorHandle(new ChangeReads.Planned(reads)));
        return PlanRewrite.bottomUp(plan, node -> withTargetOnTheLeft(node, context));
    }

    private ChangeReads.Read read(PlanNode writer, TableScanNode scan, Context context) {
        Expression condition =
                IrUtils.combineConjuncts(searchFrom(writer)
                        .where(node -> node instanceof FilterNode filter
                                && filter.getSource().equals(scan))
                        .findAll()
                        .stream()
                        .flatMap(filter -> IrUtils.extractConjuncts(((FilterNode) filter).getPredicate()).stream())
                        .filter(TellConditions::isRepeatable)
                        .toList());
        List<Symbol> used = List.copyOf(SymbolsExtractor.extractUnique(condition));
        return new ChangeReads.Read(
                (ScanHandle) scan.getTable().connectorHandle(),
                scan.isUpdateTarget(),
                used.stream()
                        .map(scan.getAssignments()::get)
                        .map(WeftColumn.class::cast)
                        .toList(),
                passesAny(condition, used, context.session().toConnectorSession()),
                !scan.isUpdateTarget() || !keptRowsHaveNoEffect(writer));
    }

    /** Trino calls {@code try} nondeterministic only so that no rule moves it. */
    private static boolean isRepeatable(Expression condition) {
        return IrUtils.preOrder(condition)
                .noneMatch(part -> part instanceof Call call
                        && !call.function().deterministic()
                        && !call.function().name().functionName().equals(TRY_FUNCTION_NAME));
    }

    private Predicate<Page> passesAny(Expression condition, List<Symbol> columns, ConnectorSession session) {
        Supplier<PageFilter> compiled = Suppliers.memoize(
                () -> compiler.compileFilter(condition, Maps.toMap(columns, columns::indexOf), Optional.empty())
                        .get());
        return page -> {
            try {
                PageFilter filter = compiled.get();
                return !filter.filter(session, filter.getInputChannels().getInputChannels(SourcePage.create(page)))
                        .isEmpty();
            } catch (TrinoException _) {
                // The statement would have failed on such a row, so the row matters.
                return true;
            }
        };
    }

    /** Whether each row of the target is, on its way to this node, either passed on or dropped without a trace. */
    private static boolean keptRowsHaveNoEffect(PlanNode node) {
        boolean harmless = switch (node) {
            case TableScanNode _, FilterNode _, ProjectNode _, MergeProcessorNode _, MergeWriterNode _ -> true;
            case JoinNode join -> join.getType() == JoinType.INNER;
            case SemiJoinNode join -> hasTarget(join.getSource());
            default -> false;
        };
        return harmless
                && node.getSources().stream()
                        .filter(TellConditions::hasTarget)
                        .allMatch(TellConditions::keptRowsHaveNoEffect);
    }

    private PlanNode withTargetOnTheLeft(PlanNode node, Context context) {
        return node instanceof JoinNode join
                        && (join.getType() == JoinType.LEFT || join.getType() == JoinType.INNER)
                        && !join.getCriteria().isEmpty()
                        && hasTarget(join.getRight())
                        && isSmall(join.getLeft(), context)
                ? join.withDistributionType(JoinNode.DistributionType.PARTITIONED)
                        .flipChildren()
                : node;
    }

    /** Rows that arrive in an array have no estimate, so then it goes by the tables that are read. */
    private boolean isSmall(PlanNode source, Context context) {
        double rows = new CachingStatsProvider(statistics, context.session(), context.tableStatsProvider())
                .getStats(source)
                .getOutputRowCount();
        return Double.isNaN(rows)
                ? !source.getSources().isEmpty()
                        && source.getSources().stream().allMatch(part -> isSmall(part, context))
                : rows <= SMALL_SOURCE_ROWS;
    }

    private static boolean hasTarget(PlanNode node) {
        return scansIn(node).stream().anyMatch(TableScanNode::isUpdateTarget);
    }

    private static List<TableScanNode> scansIn(PlanNode node) {
        return searchFrom(node).whereIsInstanceOfAny(TableScanNode.class).findAll().stream()
                .map(TableScanNode.class::cast)
                .toList();
    }
}
