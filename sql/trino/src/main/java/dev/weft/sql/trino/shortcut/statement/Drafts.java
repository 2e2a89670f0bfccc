package dev.weft.sql.trino.shortcut.statement;

import com.google.common.collect.Streams;
import com.google.inject.Inject;
import dev.weft.sql.spi.function.RepeatableHandle;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.trino.audit.AuditedStatements;
import dev.weft.sql.trino.plan.Optimizers;
import io.trino.Session;
import io.trino.connector.CatalogHandle;
import io.trino.cost.CachingTableStatsProvider;
import io.trino.cost.PlanCostEstimate;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.execution.ParameterExtractor;
import io.trino.execution.QueryPreparer;
import io.trino.execution.QueryPreparer.PreparedQuery;
import io.trino.execution.querystats.PlanOptimizersStatsCollector;
import io.trino.execution.warnings.WarningCollector;
import io.trino.metadata.Metadata;
import io.trino.security.AccessControl;
import io.trino.spi.eventlistener.TableInfo;
import io.trino.spi.function.FunctionKind;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.sql.PlannerContext;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.AnalyzerFactory;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.LogicalPlanner;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.PlanOptimizersFactory;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.transaction.TransactionId;
import io.trino.transaction.TransactionManager;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes and judges <i>drafts</i>: plans for which all names have been resolved and all rights checked, but that are not optimized. */
public final class Drafts {
    public record Draft(PlanNode plan, List<TableInfo> tables) {}

    private final PlannerContext planner;
    private final Metadata metadata;
    private final TransactionManager transactions;
    private final AccessControl accessControl;
    private final QueryPreparer preparer;
    private final AnalyzerFactory analyzers;
    private final List<PlanOptimizer> steps;
    private volatile Set<String> byChance = Set.of();

    @Inject
    Drafts(
            PlannerContext planner,
            TransactionManager transactions,
            AccessControl accessControl,
            SqlParser parser,
            AnalyzerFactory analyzers,
            PlanOptimizersFactory optimizers) {
        this.planner = planner;
        this.metadata = planner.getMetadata();
        this.transactions = transactions;
        this.accessControl = accessControl;
        this.preparer = new QueryPreparer(parser);
        this.analyzers = analyzers;
        this.steps = ((Optimizers) optimizers).ofDrafts();
    }

    public <T> T inTransaction(Session outside, Function<Session, T> work) {
        TransactionId transaction = transactions.beginTransaction(true);
        try {
            Session session = outside.beginTransactionId(transaction, transactions, accessControl);
            metadata.beginQuery(session);
            try {
                return work.apply(session);
            } finally {
                metadata.cleanupQuery(session);
            }
        } finally {
            var _ = transactions.asyncAbort(transaction);
        }
    }

    public ConnectorScope scopeOf(Session session) {
        CatalogHandle catalog =
                metadata.getCatalogHandle(session, WeftConnector.NAME).orElseThrow();
        return (ConnectorScope) transactions.getConnectorTransaction(session.getRequiredTransactionId(), catalog);
    }

    public PreparedQuery parse(Session session, String sql) {
        return preparer.prepareQuery(session, sql);
    }

    /** Throws as the ordinary query would, if the statement is wrong or its sender lacks a right. */
    public Draft draft(Session session, String sql) {
        PreparedQuery query = parse(session, sql);
        var statistics = PlanOptimizersStatsCollector.createPlanOptimizersStatsCollector();
        Analysis analysis = analyzers
                .createAnalyzer(
                        session,
                        query.getParameters(),
                        ParameterExtractor.bindParameters(query.getStatement(), query.getParameters()),
                        WarningCollector.NOOP,
                        statistics)
                .analyze(query.getStatement());
        var logical = new LogicalPlanner(
                session,
                steps,
                new PlanNodeIdAllocator(),
                planner,
                (_, _) -> PlanNodeStatsEstimate.unknown(),
                (_, _, _, _) -> PlanCostEstimate.unknown(),
                WarningCollector.NOOP,
                statistics,
                new CachingTableStatsProvider(metadata, session, () -> false));
        return new Draft(
                logical.plan(analysis, LogicalPlanner.Stage.OPTIMIZED, false).getRoot(),
                analysis.getReferencedTables());
    }

    /** What a draft that was made in this session rests on. It is empty unless the catalog alone decides its rows, alike for all who may read them. */
    public Optional<Basis> basisOf(Session session, QueryText text, Draft draft) {
        List<PlanNode> sources = PlanNodeSearcher.searchFrom(draft.plan)
                .whereIsInstanceOfAny(TableScanNode.class, TableFunctionNode.class)
                .findAll();
        if (sources.isEmpty()
                || !sources.stream().allMatch(Drafts::isDecidedByCatalog)
                || !draft.tables.stream().allMatch(Drafts::looksAlikeToAll)) {
            return Optional.empty();
        }
        List<String> ofFunctions = sources.stream()
                .flatMap(node -> node instanceof TableFunctionNode function
                        ? ((RepeatableHandle) function.getHandle().functionHandle()).ownExpressions().stream()
                        : Stream.<String>empty())
                .toList();
        Set<String> chance = functionsByChance(session);
        Set<Volatility> found = Streams.concat(
                        Stream.of(text.sent(), text.body()),
                        ofFunctions.stream(),
                        draft.tables.stream().flatMap(table -> table.getViewText().stream()))
                .distinct()
                .map(sql -> Volatility.of(sql, chance))
                .collect(Collectors.toSet());
        if (found.contains(Volatility.ANY_TIME)) {
            return Optional.empty();
        }
        boolean dated = found.contains(Volatility.WITH_THE_DATE)
                || !ofFunctions.isEmpty()
                || computesWithTimesOfDay(draft.plan);
        return Optional.of(new Basis(
                scopeOf(session).reads(),
                dated ? OptionalLong.of(Basis.quarterOf(session)) : OptionalLong.empty(),
                AuditedStatements.namesOf(draft.tables),
                draft.tables.stream().anyMatch(table -> !table.getFilters().isEmpty())));
    }

    private Set<String> functionsByChance(Session session) {
        if (byChance.isEmpty()) {
            byChance = metadata.listGlobalFunctions(session).stream()
                    .filter(function -> !function.isDeterministic() && function.getKind() != FunctionKind.TABLE)
                    .flatMap(function -> function.getNames().stream())
                    .collect(Collectors.toUnmodifiableSet());
        }
        return byChance;
    }

    private static boolean isDecidedByCatalog(PlanNode source) {
        return source instanceof TableScanNode scan
                ? scan.getTable().connectorHandle() instanceof ScanHandle handle
                        && handle.provider().isEmpty()
                : ((TableFunctionNode) source).getHandle().functionHandle() instanceof RepeatableHandle;
    }

    /** The filters that mark other users' views are always true. */
    private static boolean looksAlikeToAll(TableInfo table) {
        return table.getCatalog().equals(WeftConnector.NAME)
                && table.getColumns().stream()
                        .allMatch(column -> column.getMask().isEmpty())
                && table.getFilters().stream()
                        .allMatch(filter ->
                                filter.contains(TableGuard.FOREIGN_VIEW) || filter.contains(TableGuard.CLOSED_VIEW));
    }

    /** Converting a time of day can take today's date, or the present offset of a zone. */
    private static boolean computesWithTimesOfDay(PlanNode plan) {
        return ExpressionExtractor.extractExpressions(plan).stream()
                .flatMap(IrUtils::preOrder)
                .filter(part -> part instanceof Cast || part instanceof Call)
                .flatMap(part -> Stream.concat(Stream.of(part), part.children().stream()))
                .anyMatch(part -> holdsTimeOfDay(part.type()));
    }

    private static boolean holdsTimeOfDay(Type type) {
        return type instanceof TimeType
                || type instanceof TimeWithTimeZoneType
                || StoredType.parts(type).stream().anyMatch(Drafts::holdsTimeOfDay);
    }
}
