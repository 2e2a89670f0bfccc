package dev.weft.sql.trino.nodes;

import com.google.inject.Inject;
import dev.weft.sql.tables.connector.read.SmallScan;
import io.trino.Session;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.cost.StatsProvider;
import io.trino.dispatcher.DispatchQuery;
import io.trino.metadata.Metadata;
import io.trino.spi.QueryId;
import io.trino.spi.session.PropertyMetadata;
import io.trino.sql.planner.plan.ExchangeNode;
import io.trino.sql.planner.plan.GroupIdNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFinishNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.ValuesNode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The queries that the gateway runs by itself, because they cannot handle more than a few rows. Spread out, each of their
 * stages would start a task on every node, and any one node that is slow, cold or silent would hold them up.
 *
 * <p>A query that reads more, but is expected to keep few of the rows, is <i>narrow</i>. Only its scans run on the workers.
 */
public final class SmallStatements {
    private static final String PROPERTY = "small_queries_on_gateway";

    /**
     * The most rows that a small query may score. A row that a table function scores can cost millions of times more
     * than any other.
     */
    private static final double SCORED_ROWS_MAX = 10_000;

    private final Metadata metadata;
    private final Set<QueryId> running = ConcurrentHashMap.newKeySet();
    private final Set<QueryId> narrow = ConcurrentHashMap.newKeySet();
    private final Set<QueryId> costly = ConcurrentHashMap.newKeySet();

    public static final class Property implements SystemSessionPropertiesProvider {
        @Override
        public List<PropertyMetadata<?>> getSessionProperties() {
            return List.of(PropertyMetadata.booleanProperty(
                    PROPERTY, "Run queries that read at most 2 MB on the gateway alone", true, false));
        }
    }

    /** Upper bounds on the size of a plan node's output. They are not estimates. */
    private record Size(double rows, double bytes) {
        static final Size UNKNOWN = new Size(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

        Size plus(Size other) {
            return new Size(rows + other.rows, bytes + other.bytes);
        }

        Size withRows(double more) {
            return new Size(more, bytes);
        }
    }

    @Inject
    SmallStatements(Metadata metadata) {
        this.metadata = metadata;
    }

    /** Decides whether a query is small. It is called once the plan is final, and before any node is chosen. Returns whether the gateway will run it alone. */
    public boolean consider(DispatchQuery query, Session session, PlanNode plan) {
        if (session.getSystemProperty(PROPERTY, Boolean.class) && isSmall(size(plan, session))) {
            keepWhileRunning(query, running);
            return true;
        }
        return false;
    }

    boolean contains(QueryId query) {
        return running.contains(query);
    }

    /**
     * Decides whether a query is narrow. That rests on estimates, so it must be asked only about a query that is known to read few
     * enough rows for one node, should they all be kept.
     */
    public void considerNarrow(DispatchQuery query, Session session, PlanNode plan, StatsProvider estimates) {
        if (session.getSystemProperty(PROPERTY, Boolean.class) && isNarrow(plan, estimates)) {
            keepWhileRunning(query, narrow);
        }
    }

    boolean isNarrow(QueryId query) {
        return narrow.contains(query);
    }

    /** Notes that a query which is neither small nor light begins to run. */
    public void noteCostly(DispatchQuery query) {
        keepWhileRunning(query, costly);
    }

    int costlyRunning() {
        return costly.size();
    }

    private static void keepWhileRunning(DispatchQuery query, Set<QueryId> queries) {
        queries.add(query.getQueryId());
        query.addStateChangeListener(state -> {
            if (state.isDone()) {
                queries.remove(query.getQueryId());
            }
        });
    }

    /** An estimate that is missing is not a number, and so is not small. */
    private static boolean isNarrow(PlanNode node, StatsProvider estimates) {
        boolean narrow = switch (node) {
            case TableFinishNode _, UnnestNode _ -> false;
            case ExchangeNode _, JoinNode _ -> {
                PlanNodeStatsEstimate output = estimates.getStats(node);
                yield isSmall(
                        new Size(output.getOutputRowCount(), output.getOutputSizeInBytes(node.getOutputSymbols())));
            }
            default -> true;
        };
        return narrow && node.getSources().stream().allMatch(source -> isNarrow(source, estimates));
    }

    private static boolean isSmall(Size size) {
        return size.rows() <= SmallScan.ROWS_MAX && size.bytes() <= SmallScan.BYTES_MAX;
    }

    private Size size(PlanNode node, Session session) {
        if (node instanceof TableFinishNode || node instanceof UnnestNode || DealRows.isDealtTo(node)) {
            return Size.UNKNOWN;
        }
        List<Size> inputs =
                node.getSources().stream().map(source -> size(source, session)).toList();
        Size all = inputs.stream().reduce(new Size(0, 0), Size::plus);
        return switch (node) {
            case TableScanNode scan
            when metadata.getInfo(session, scan.getTable()).orElse(null) instanceof SmallScan(long rows, long bytes) ->
                new Size(rows, bytes);
            case ValuesNode values -> new Size(values.getRowCount(), 0);
            case JoinNode _ ->
                all.withRows(
                        (1 + inputs.getFirst().rows()) * (1 + inputs.getLast().rows()));
            case GroupIdNode sets ->
                all.withRows(all.rows() * sets.getGroupingSets().size());
            case TableFunctionProcessorNode _ when all.rows() > SCORED_ROWS_MAX -> Size.UNKNOWN;
            default -> inputs.isEmpty() ? Size.UNKNOWN : all;
        };
    }
}
