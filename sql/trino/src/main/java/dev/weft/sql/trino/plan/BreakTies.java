package dev.weft.sql.trino.plan;

import static io.trino.sql.planner.plan.FrameBoundType.CURRENT_ROW;
import static io.trino.sql.planner.plan.FrameBoundType.UNBOUNDED_FOLLOWING;
import static io.trino.sql.planner.plan.FrameBoundType.UNBOUNDED_PRECEDING;
import static io.trino.sql.planner.plan.TopNRankingNode.RankingType.ROW_NUMBER;

import com.google.common.collect.Maps;
import io.trino.spi.connector.SortOrder;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AssignUniqueId;
import io.trino.sql.planner.plan.DataOrganizationSpecification;
import io.trino.sql.planner.plan.DistinctLimitNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.OffsetNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TopNNode;
import io.trino.sql.planner.plan.TopNRankingNode;
import io.trino.sql.planner.plan.WindowFrameType;
import io.trino.sql.planner.plan.WindowNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes every order that matters total, by sorting ties on all other columns: rows that tie even then are equal, and are
 * left to {@link OrderTwins}. It runs once unused columns have been pruned.
 *
 * <p>The columns take their turns by the names of their symbols, and every query that reads a source must give them the same turns.
 * So such a query takes none of the source's names before the source is planned, and lets nothing of its own into it until {@link
 * UnsealSources}. See also {@link NumberLaterSymbolsApart}.
 */
record BreakTies() implements PlanOptimizer {
    static final Set<String> BY_PEERS = Set.of("rank", "dense_rank", "percent_rank", "cume_dist");
    private static final Set<String> BY_POSITION = Set.of("row_number", "ntile", "lag", "lead");
    private static final Set<String> BY_POSITION_IN_FRAME = Set.of("first_value", "last_value", "nth_value");

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case TopNNode top ->
                new TopNNode(
                        top.getId(),
                        top.getSource(),
                        top.getCount(),
                        total(top.getOrderingScheme(), top),
                        top.getStep());
            case SortNode sort
            when !staysTied(sort) ->
                new SortNode(sort.getId(), sort.getSource(), total(sort.getOrderingScheme(), sort), sort.isPartial());
            case LimitNode limit when !limit.isWithTies() && !isOrdered(limit) -> throw unordered("LIMIT");
            case OffsetNode offset when !isOrdered(offset) -> throw unordered("OFFSET");
            case DistinctLimitNode _ -> throw unordered("LIMIT");
            case WindowNode window -> total(window, context.idAllocator());
            case TopNRankingNode nearest
            when nearest.getRankingType() == ROW_NUMBER ->
                reordered(
                        nearest,
                        nearest.getSource(),
                        total(Optional.of(nearest.getOrderingScheme()), ofCandidates(nearest), "NEAREST"));
            default -> node;
        });
    }

    static Optional<OrderingScheme> total(Optional<OrderingScheme> order, List<Symbol> columns, String construct) {
        Map<Symbol, SortOrder> keys = new LinkedHashMap<>();
        order.ifPresent(given -> given.orderBy().forEach(key -> keys.put(key, given.ordering(key))));
        for (Symbol column :
                columns.stream().sorted(Comparator.comparing(Symbol::name)).toList()) {
            if (!column.type().isOrderable()) {
                throw Unrepeatable.because(
                        construct + " over a column of type " + column.type().getDisplayName(),
                        "tied rows could not be put in order");
            }
            keys.putIfAbsent(column, SortOrder.ASC_NULLS_LAST);
        }
        return keys.isEmpty() ? Optional.empty() : Optional.of(new OrderingScheme(List.copyOf(keys.keySet()), keys));
    }

    private static OrderingScheme total(OrderingScheme order, PlanNode node) {
        return total(Optional.of(order), node.getOutputSymbols(), "ORDER BY with LIMIT or OFFSET")
                .orElseThrow();
    }

    /** Functions that treat tied rows alike must keep their ties, so the others get a window of their own. */
    private static PlanNode total(WindowNode window, PlanNodeIdAllocator ids) {
        Map<Symbol, WindowNode.Function> byPosition =
                Maps.filterValues(window.getWindowFunctions(), BreakTies::seesPositions);
        if (byPosition.isEmpty()) {
            return window;
        }
        Map<Symbol, WindowNode.Function> byPeers =
                Maps.filterKeys(window.getWindowFunctions(), output -> !byPosition.containsKey(output));
        List<Symbol> columns = window.getSource().getOutputSymbols().stream()
                .filter(column -> !window.getPartitionBy().contains(column))
                .toList();
        var specification = new DataOrganizationSpecification(
                window.getPartitionBy(), total(window.getOrderingScheme(), columns, "this window function"));
        PlanNode result = new WindowNode(window.getId(), window.getSource(), specification, byPosition, Set.of(), 0);
        return byPeers.isEmpty()
                ? result
                : new WindowNode(ids.getNextId(), result, window.getSpecification(), byPeers, Set.of(), 0);
    }

    /** The columns in which the candidates of a {@code NEAREST} can differ. Those of the row that they are joined to cannot. */
    static List<Symbol> ofCandidates(TopNRankingNode nearest) {
        List<Symbol> shared = belowProjections(nearest.getSource()) instanceof JoinNode join
                        && belowProjections(join.getLeft()) instanceof AssignUniqueId rows
                        && nearest.getPartitionBy().contains(rows.getIdColumn())
                ? join.getLeft().getOutputSymbols()
                : nearest.getPartitionBy();
        return nearest.getSource().getOutputSymbols().stream()
                .filter(column -> !shared.contains(column))
                .toList();
    }

    static PlanNode reordered(TopNRankingNode ranking, PlanNode source, Optional<OrderingScheme> order) {
        return new TopNRankingNode(
                ranking.getId(),
                source,
                new DataOrganizationSpecification(ranking.getPartitionBy(), order),
                ranking.getRankingType(),
                ranking.getRankingSymbol(),
                ranking.getMaxRankingPerPartition(),
                ranking.isPartial());
    }

    static boolean seesPositions(WindowNode.Function function) {
        String name = function.getResolvedFunction().name().functionName();
        WindowNode.Frame frame = function.getFrame();
        boolean whole = frame.getStartType() == UNBOUNDED_PRECEDING && frame.getEndType() == UNBOUNDED_FOLLOWING;
        boolean countsRows = frame.getType() == WindowFrameType.ROWS;
        if (BY_POSITION_IN_FRAME.contains(name)) {
            boolean firstSoFar = name.equals("first_value")
                    && frame.getStartType() == UNBOUNDED_PRECEDING
                    && frame.getEndType() == CURRENT_ROW
                    && !function.isIgnoreNulls();
            if (!countsRows && !whole && !firstSoFar) {
                throw Unrepeatable.because(
                        name + "() with this frame",
                        "its result depends on the order of tied rows; give it a ROWS frame");
            }
            return true;
        }
        return BY_POSITION.contains(name) || !BY_PEERS.contains(name) && countsRows && !whole;
    }

    /** A limit with ties keeps all tied rows, so the sort that we put after it may leave those tied that have no order. */
    private static boolean staysTied(SortNode sort) {
        return belowProjections(sort.getSource()) instanceof LimitNode limit
                && limit.getTiesResolvingScheme().equals(Optional.of(sort.getOrderingScheme()))
                && !sort.getOutputSymbols().stream()
                        .allMatch(column -> column.type().isOrderable());
    }

    static PlanNode belowProjections(PlanNode node) {
        return node instanceof ProjectNode project ? belowProjections(project.getSource()) : node;
    }

    /** With no columns, as inside EXISTS, any rows are as good as any others. */
    private static boolean isOrdered(PlanNode node) {
        return switch (node) {
            case SortNode sort -> !staysTied(sort);
            case TopNNode _ -> true;
            case LimitNode _, OffsetNode _, ProjectNode _ ->
                node.getOutputSymbols().isEmpty() || isOrdered(node.getSources().getFirst());
            default -> false;
        };
    }

    private static RuntimeException unordered(String construct) {
        return Unrepeatable.because(construct + " without ORDER BY", "it picks other rows each time");
    }
}
