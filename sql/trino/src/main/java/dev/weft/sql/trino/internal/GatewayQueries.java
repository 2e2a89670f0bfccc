package dev.weft.sql.trino.internal;

import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.google.inject.Inject;
import com.google.inject.Injector;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.sql.spi.query.AttachedPins;
import dev.weft.sql.spi.query.ClientSetting;
import dev.weft.sql.spi.query.CpuBudget;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.trino.admission.QueryOrigin;
import dev.weft.sql.trino.guard.RestrictedQueries;
import dev.weft.sql.trino.mend.ChangedResults;
import dev.weft.sql.trino.nodes.LiveNodes;
import dev.weft.sql.trino.plan.FormulasOfColumns;
import dev.weft.sql.trino.plan.SettingsOfColumns;
import dev.weft.sql.trino.preempt.CpuLimit;
import dev.weft.sql.trino.view.ViewBinder;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.client.ClientCapabilities;
import io.trino.client.ProtocolHeaders;
import io.trino.client.direct.DirectTrinoClient;
import io.trino.connector.CatalogHandle;
import io.trino.cost.CachingTableStatsProvider;
import io.trino.cost.CostCalculator;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.cost.StatsCalculator;
import io.trino.cost.StatsProvider;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.ExecutionFailureInfo;
import io.trino.execution.QueryManager;
import io.trino.execution.QueryManagerConfig;
import io.trino.execution.QueryState;
import io.trino.execution.querystats.PlanOptimizersStatsCollector;
import io.trino.execution.warnings.WarningCollector;
import io.trino.metadata.Metadata;
import io.trino.metadata.SessionPropertyManager;
import io.trino.metadata.TableHandle;
import io.trino.operator.DirectExchangeClientSupplier;
import io.trino.security.AccessControl;
import io.trino.security.AllowAllAccessControl;
import io.trino.server.SessionContext;
import io.trino.server.SessionSupplier;
import io.trino.spi.Page;
import io.trino.spi.QueryId;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockEncodingSerde;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.function.Description;
import io.trino.spi.security.Identity;
import io.trino.spi.security.SelectedRole;
import io.trino.spi.session.ResourceEstimates;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeManager;
import io.trino.sql.PlannerContext;
import io.trino.sql.SqlPath;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.AnalyzerFactory;
import io.trino.sql.analyzer.CorrelationSupport;
import io.trino.sql.analyzer.ExpressionAnalyzer;
import io.trino.sql.analyzer.QueryExplainerFactory;
import io.trino.sql.analyzer.QueryType;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.analyzer.StatementAnalyzerFactory;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.planner.LogicalPlanner;
import io.trino.sql.planner.Plan;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Query;
import io.trino.transaction.TransactionId;
import io.trino.transaction.TransactionManager;
import io.trino.type.TypeCoercion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the system's own queries through the same dispatcher, limits and access checks as a client's. */
public final class GatewayQueries implements InternalQueries {
    /** The heap is a third of a node's memory, a query may take 40% of that, and hash tables take twice the bytes of their values. */
    private static final double HELD_SHARE_OF_MEMORY = 0.4 / 3 / 2;

    private static final Duration CPU_TO_BIND = Duration.ofSeconds(20);

    private final OpenScopes scopes;
    private final Injector trino;
    private final DispatchManager dispatcher;

    @Inject
    GatewayQueries(OpenScopes scopes, Injector trino, DispatchManager dispatcher) {
        this.scopes = scopes;
        this.trino = trino;
        this.dispatcher = dispatcher;
    }

    @Override
    public Description describe(InternalQuery query) {
        return inSession(query, (session, parsed) -> {
            Analysis analysis = analyze(session, parsed);
            CatalogHandle catalog = trino.getInstance(Metadata.class)
                    .getCatalogHandle(session, WeftConnector.NAME)
                    .orElseThrow();
            ConnectorScope scope = (ConnectorScope) trino.getInstance(TransactionManager.class)
                    .getConnectorTransaction(session.getRequiredTransactionId(), catalog);
            AttachedPins pins = session.getTraceToken().flatMap(scopes::pinsOf).orElseThrow();
            return QueryDescriber.of(
                    analysis,
                    constant -> analyzeConstant(session, constant),
                    pins.addedTo(scope.frozen()),
                    session.getIdentity().getGroups(),
                    pins::markOf);
        });
    }

    @Override
    public Description describe(InternalQuery query, CpuBudget budget) {
        return CpuLimit.within(budget, () -> describe(query));
    }

    @Override
    public String bind(ConnectorViewDefinition view, String user, Snapshot tables) {
        InternalQuery query = InternalQuery.of(view.getOriginalSql(), user).at(tables);
        AccessControl open = new AllowAllAccessControl();
        StatementAnalyzerFactory analyzers =
                trino.getInstance(StatementAnalyzerFactory.class).withSpecializedAccessControl(open);
        return CpuLimit.within(
                new CpuBudget(CPU_TO_BIND),
                () -> inSession(
                        query,
                        token -> sessionOf(view, user, token),
                        open,
                        (session, _) -> new ViewBinder(session, analyzers)
                                .bindEarlier(
                                        view.getOriginalSql(),
                                        view.getColumns().stream()
                                                .map(ConnectorViewDefinition.ViewColumn::getName)
                                                .toList())));
    }

    /** The usual supplier of sessions refuses until the gateway serves. */
    private Session sessionOf(ConnectorViewDefinition view, String user, String token) {
        return QueryOrigin.ofSystem(Session.builder(trino.getInstance(SessionPropertyManager.class))
                        .setQueryId(dispatcher.createQueryId())
                        .setIdentity(Identity.ofUser(user))
                        .setOriginalIdentity(Identity.ofUser(user))
                        .setTraceToken(Optional.of(token))
                        .setCatalog(view.getCatalog())
                        .setSchema(view.getSchema())
                        .setPath(SqlPath.EMPTY_PATH.forView(view.getPath()))
                        .setTimeZoneKey(TimeZoneKey.UTC_KEY)
                        .build())
                .build();
    }

    private Analysis analyzeConstant(Session session, Expression constant) {
        var analysis = new Analysis(null, Map.of(), QueryType.OTHERS);
        ExpressionAnalyzer.analyzeExpressionWithoutSubqueries(
                session,
                trino.getInstance(PlannerContext.class),
                trino.getInstance(AccessControl.class),
                Scope.create(),
                analysis,
                constant,
                StandardErrorCode.EXPRESSION_NOT_CONSTANT,
                "An argument cannot have a subquery",
                WarningCollector.NOOP,
                CorrelationSupport.DISALLOWED);
        return analysis;
    }

    private Analysis analyze(Session session, Query query) {
        return trino.getInstance(AnalyzerFactory.class)
                .createAnalyzer(
                        session,
                        List.of(),
                        Map.of(),
                        WarningCollector.NOOP,
                        PlanOptimizersStatsCollector.createPlanOptimizersStatsCollector())
                .analyze(query);
    }

    @Override
    public List<Set<ClientSetting>> settingsRead(InternalQuery query) {
        return inSession(query, (session, parsed) -> {
            PlanNode plan = unoptimizedPlan(session, parsed);
            return SettingsOfColumns.of(plan, plan.getOutputSymbols(), session.getTimeZoneKey());
        });
    }

    @Override
    public List<Set<String>> formulas(InternalQuery query) {
        return formulas(query, _ -> false);
    }

    @Override
    public List<Integer> withChangedValues(InternalQuery query, int format) {
        List<Set<String>> plain = formulas(query);
        TimeZoneKey zone = TimeZoneKey.getTimeZoneKey(query.settings().timeZone());
        List<Set<String>> marked = formulas(query, part -> ChangedResults.since(format, zone, part));
        return IntStream.range(0, plain.size())
                .filter(column -> !plain.get(column).equals(marked.get(column)))
                .boxed()
                .toList();
    }

    @Override
    public boolean mayHaveOtherRows(InternalQuery query, int format) {
        return inSession(
                query,
                (session, parsed) -> ChangedResults.mayBeAnywhereIn(
                        unoptimizedPlan(session, parsed), format, session.getTimeZoneKey()));
    }

    @Override
    public List<Set<String>> formulasWithOrigins(InternalQuery query) {
        return inSession(
                query,
                (session, parsed) -> formulasIn(session, _ -> false)
                        .withOrigins(unoptimizedPlan(session, parsed), tableNames(session)));
    }

    @Override
    public List<Set<String>> dependencies(InternalQuery query) {
        return inSession(
                query,
                (session, parsed) -> formulasIn(session, _ -> false)
                        .withRows(unoptimizedPlan(session, parsed), tableNames(session)));
    }

    private Function<TableHandle, String> tableNames(Session session) {
        Metadata metadata = trino.getInstance(Metadata.class);
        return table -> metadata.getTableName(session, table).toString();
    }

    private List<Set<String>> formulas(InternalQuery query, Predicate<io.trino.sql.ir.Expression> isMarked) {
        return inSession(
                query, (session, parsed) -> formulasIn(session, isMarked).of(unoptimizedPlan(session, parsed)));
    }

    private FormulasOfColumns formulasIn(Session session, Predicate<io.trino.sql.ir.Expression> isMarked) {
        Metadata metadata = trino.getInstance(Metadata.class);
        return new FormulasOfColumns(
                (table, column) ->
                        metadata.getColumnMetadata(session, table, column).getName(),
                new TypeCoercion(trino.getInstance(PlannerContext.class).getTypeManager()::getType),
                isMarked);
    }

    private PlanNode unoptimizedPlan(Session session, Query query) {
        var planner = new LogicalPlanner(
                session,
                List.of(),
                new PlanNodeIdAllocator(),
                trino.getInstance(PlannerContext.class),
                trino.getInstance(StatsCalculator.class),
                trino.getInstance(CostCalculator.class),
                WarningCollector.NOOP,
                PlanOptimizersStatsCollector.createPlanOptimizersStatsCollector(),
                new CachingTableStatsProvider(trino.getInstance(Metadata.class), session, () -> false));
        Analysis analysis = analyze(session, query);
        return planner.planStatement(analysis, analysis.getStatement());
    }

    @Override
    public QueryEstimate estimate(InternalQuery query) {
        return inSession(query, (session, parsed) -> {
            Plan plan = trino.getInstance(QueryExplainerFactory.class)
                    .createQueryExplainer(trino.getInstance(AnalyzerFactory.class))
                    .getLogicalPlan(
                            session,
                            parsed,
                            List.of(),
                            WarningCollector.NOOP,
                            PlanOptimizersStatsCollector.createPlanOptimizersStatsCollector());
            StatsProvider statistics = node ->
                    plan.getStatsAndCosts().getStats().getOrDefault(node.getId(), PlanNodeStatsEstimate.unknown());
            return new QueryEstimator(statistics).of((OutputNode) plan.getRoot());
        });
    }

    @Override
    public double heldBytesMax() {
        LongSummaryStatistics memory = trino.getInstance(ClusterNode.class).membership().alive().stream()
                .filter(Member::takesWork)
                .mapToLong(Member::memoryBytes)
                .summaryStatistics();
        return memory.getCount() == 0
                ? Double.POSITIVE_INFINITY
                : memory.getCount() * memory.getMin() * HELD_SHARE_OF_MEMORY;
    }

    /** Parses a query, and works on it in a session and a transaction of its own. */
    private <T> T inSession(InternalQuery query, BiFunction<Session, Query, T> work) {
        return inSession(
                query,
                token -> trino.getInstance(SessionSupplier.class)
                        .createSession(dispatcher.createQueryId(), Span.getInvalid(), context(query, token)),
                trino.getInstance(AccessControl.class),
                work);
    }

    private <T> T inSession(
            InternalQuery query,
            Function<String, Session> sessionOfToken,
            AccessControl rights,
            BiFunction<Session, Query, T> work) {
        return scopes.withToken(query, token -> {
            TransactionManager transactions = trino.getInstance(TransactionManager.class);
            Metadata metadata = trino.getInstance(Metadata.class);
            Session outside = sessionOfToken.apply(token);
            TransactionId transaction = transactions.beginTransaction(true);
            Session session = outside.beginTransactionId(transaction, transactions, rights);
            metadata.beginQuery(session);
            try {
                if (!(trino.getInstance(SqlParser.class).createStatement(query.sql()) instanceof Query parsed)) {
                    throw new TrinoException(NOT_SUPPORTED, "Expected a query, such as a SELECT");
                }
                return work.apply(session, parsed);
            } catch (StackOverflowError e) {
                throw new TrinoException(NOT_SUPPORTED, "The query, with its views, is nested too deeply", e);
            } catch (OutOfMemoryError e) {
                // An analysis changes nothing, so only its query need fail.
                throw new TrinoException(
                        EXCEEDED_LOCAL_MEMORY_LIMIT, "The query, with its views, is too large to analyse", e);
            } finally {
                metadata.cleanupQuery(session);
                transactions.asyncAbort(transaction);
            }
        });
    }

    @Override
    public List<List<Object>> rows(InternalQuery query) {
        List<List<Object>> rows = new ArrayList<>();
        execute(query, (types, page) -> {
            for (int position = 0; position < page.getPositionCount(); position++) {
                List<Object> row = new ArrayList<>();
                for (int channel = 0; channel < types.size(); channel++) {
                    row.add(types.get(channel).getObjectValue(page.getBlock(channel), position));
                }
                rows.add(row);
            }
        });
        return rows;
    }

    @Override
    public List<RemoteFailure> causesOf(Throwable failure) {
        return QueryFailures.causesOf(failure);
    }

    @Override
    public void awaitStartingNodes() throws InterruptedException {
        trino.getInstance(LiveNodes.class).awaitStartingNodes();
    }

    @Override
    public Optional<String> senderOf(String queryId) {
        return dispatcher
                .getQueryTracker()
                .tryGetQuery(new QueryId(queryId))
                .flatMap(query -> query.getSession().getRemoteUserAddress());
    }

    @Override
    public Type type(String name) {
        return trino.getInstance(TypeManager.class).fromSqlType(name);
    }

    private void execute(InternalQuery query, BiConsumer<List<Type>, Page> consumer) {
        DirectTrinoClient client = new DirectTrinoClient(
                dispatcher,
                trino.getInstance(QueryManager.class),
                trino.getInstance(QueryManagerConfig.class),
                trino.getInstance(DirectExchangeClientSupplier.class),
                trino.getInstance(BlockEncodingSerde.class));
        DispatchQuery done = scopes.withToken(query, token -> {
            try (Registration _ = ProgressWatch.follow(() -> progressOf(token))) {
                DispatchQuery ended = client.execute(context(query, token), query.sql(), new Results(consumer));
                scopes.pinsOf(token).orElseThrow().confirm();
                return ended;
            } catch (RuntimeException e) {
                queriesWith(token).forEach(DispatchQuery::cancel);
                throw e;
            }
        });
        if (done.getState() != QueryState.FINISHED) {
            ExecutionFailureInfo failure = done.getFullQueryInfo().getFailureInfo();
            throw trino.getInstance(RestrictedQueries.class)
                    .substituteMessage(done, failure.errorCode())
                    .map(message -> new TrinoException(failure::errorCode, message))
                    .orElseGet(() -> new TrinoException(failure::errorCode, failure.message(), failure.toException()));
        }
    }

    private ProgressWatch.Reading progressOf(String token) {
        return queriesWith(token)
                .findFirst()
                .map(QueryProgress::of)
                .orElse(ProgressWatch.Reading.ofQuery(0, "a query that has not been dispatched"));
    }

    private Stream<DispatchQuery> queriesWith(String token) {
        return dispatcher.getQueryTracker().getAllQueries().stream()
                .filter(each -> each.getSession().getTraceToken().equals(Optional.of(token)));
    }

    private static SessionContext context(InternalQuery query, String token) {
        Identity user = Identity.ofUser(query.user());
        Optional<String> none = Optional.empty();
        return new SessionContext(
                ProtocolHeaders.TRINO_HEADERS,
                Optional.of(query.settings().catalog()),
                Optional.of(query.settings().schema()),
                none,
                Optional.empty(),
                user,
                user,
                new SelectedRole(SelectedRole.Type.ALL, none),
                Optional.of("weft"),
                Optional.of(token),
                none,
                none,
                Optional.of(query.settings().timeZone()),
                Optional.of(query.settings().language()),
                Set.of(),
                Arrays.stream(ClientCapabilities.values()).map(Enum::name).collect(Collectors.toSet()),
                new ResourceEstimates(Optional.empty(), Optional.empty(), Optional.empty()),
                query.properties(),
                Map.of(),
                Map.of(),
                Optional.empty(),
                false,
                none,
                none);
    }

    private static final class Results implements DirectTrinoClient.QueryResultsListener {
        private final BiConsumer<List<Type>, Page> consumer;
        private volatile List<Type> types;

        Results(BiConsumer<List<Type>, Page> consumer) {
            this.consumer = consumer;
        }

        @Override
        public void setOutputColumns(List<String> names, List<Type> columnTypes) {
            types = columnTypes;
        }

        @Override
        public void consumeOutputPage(Page page) {
            consumer.accept(types, page);
        }
    }
}
