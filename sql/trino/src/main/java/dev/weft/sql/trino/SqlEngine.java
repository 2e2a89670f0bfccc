package dev.weft.sql.trino;

import com.google.inject.Injector;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.SqlReadiness;
import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.preempt.EngineObjects;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.attached.SharedMounts;
import dev.weft.sql.tables.attached.TablePointers;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.tables.connector.scope.AttachedCommits;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.tables.connector.scope.SettleWrites;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.AnalysisSize;
import dev.weft.sql.trino.admission.AwayGate;
import dev.weft.sql.trino.admission.QueryOrigin;
import dev.weft.sql.trino.admission.StuckThreads;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import dev.weft.sql.trino.attach.CatalogStatements;
import dev.weft.sql.trino.attach.Credentials;
import dev.weft.sql.trino.attach.LakeConnectors;
import dev.weft.sql.trino.command.CommandFunction;
import dev.weft.sql.trino.command.Commands;
import dev.weft.sql.trino.guard.SessionProperties;
import dev.weft.sql.trino.guard.SystemGuard;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.internal.CompiledExpressions;
import dev.weft.sql.trino.internal.CompressedPages;
import dev.weft.sql.trino.internal.GatewayQueries;
import dev.weft.sql.trino.mend.ClockMends;
import dev.weft.sql.trino.nodes.LiveNodes;
import dev.weft.sql.trino.preempt.QueryInspector;
import dev.weft.sql.trino.preempt.TypeSizes;
import dev.weft.sql.trino.task.host.TaskService;
import dev.weft.sql.trino.task.placed.RunningTasks;
import dev.weft.sql.trino.web.SlowClients;
import dev.weft.store.Store;
import dev.weft.training.scoring.CpuBesideTraining;
import dev.weft.training.scoring.CpuQuota;
import io.airlift.bootstrap.Bootstrap;
import io.airlift.bootstrap.LifeCycleManager;
import io.airlift.http.server.HttpServer;
import io.airlift.log.Logger;
import io.airlift.stats.PauseMeter;
import io.trino.connector.CatalogStoreManager;
import io.trino.connector.ConnectorServicesProvider;
import io.trino.dispatcher.DispatchManager;
import io.trino.eventlistener.EventListenerManager;
import io.trino.execution.QueryManagerStats;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskInfo;
import io.trino.metadata.CatalogManager;
import io.trino.metadata.SessionPropertyManager;
import io.trino.security.AccessControlManager;
import io.trino.server.PluginInstaller;
import io.trino.server.StartupStatus;
import io.trino.spi.block.BlockEncodingSerde;
import io.trino.spi.type.TypeDescriptor;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The SQL engine of one node: a Trino worker and, on a gateway, a coordinator too. */
public final class SqlEngine implements AutoCloseable {
    static final String TRINO_VERSION = "483";
    private static final Logger log = Logger.get(SqlEngine.class);
    private static final long WATCH_MILLIS = 200;
    private static final Duration REMOVAL_INTERVAL = Duration.ofSeconds(2);

    private final Injector trino;
    private final ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("sql-nodes").factory());

    /** On a gateway, removes the records of commits to attached catalogs that have ended. */
    private Optional<BackgroundLoop> removal = Optional.empty();

    /** How many statements a gateway has run. Those that it runs for the database itself count too. */
    public record StatementCounts(long running, long queued, long refused, long ended, long failed) {}

    private SqlEngine(Injector trino) {
        this.trino = trino;
    }

    /**
     * Starts the engine, and returns once the node serves on its base port.
     *
     * @throws ClusterException if the port is taken or the directory cannot be used
     */
    public static SqlEngine start(
            ClusterNode node, Store store, Access access, EngineSettings settings, List<Extension> extensions) {
        Locale.setDefault(Locale.US);
        prepare(node, settings);
        ClockMends.goBy(node.catalog()::now);
        var attachedCommits = new AttachedCommits(node.catalog(), node.self().id(), Clock.SYSTEM);
        OpenScopes scopes = new OpenScopes(store, new WriteOutcomes(node.catalog(), attachedCommits, System::nanoTime));
        var credentials = new Credentials(node.secret());
        var pointers = new TablePointers(node.catalog(), node.clusterId(), new SharedMounts(node)::require);
        var lake = new LakeConnectors(access, credentials, scopes, pointers, settings.directory());
        var catalogStatements = new CatalogStatements(node.catalog(), access, credentials, lake);
        Commands commands = new Commands(
                Stream.concat(extensions.stream(), Stream.of(catalogStatements, new SettleWrites(node.catalog())))
                        .toList(),
                store,
                scopes);
        // Where there are more processors than training uses, the compiler and the collector take nothing from it.
        boolean spareCores =
                Runtime.getRuntime().availableProcessors() > node.self().cores();
        var cpuQuota = new TokenBucketQuota(
                node.self().cores(),
                settings.training(),
                System::nanoTime,
                spareCores ? () -> 0 : new CpuBesideTraining());
        SqlEngine engine = new SqlEngine(new Bootstrap(TrinoModules.of(
                        node, settings.listeners(), commands, scopes, cpuQuota, access.audit(), extensions))
                .doNotInitializeLogging()
                .setRequiredConfigurationProperties(
                        TrinoConfig.of(node, settings, Runtime.getRuntime().maxMemory()))
                .quiet()
                .initialize());

        Checkpoint.install(engine.part(QueryInspector.class));
        EngineObjects.onNewColumn(AnalysisSize::addColumn);
        EngineObjects.onNewType(type -> TypeSizes.check((TypeDescriptor) type));
        SlowClients.guard(engine.part(HttpServer.class));
        List<TableProvider> providers = extensions.stream()
                .flatMap(extension -> extension.tableProviders().stream())
                .toList();
        List<TableFunction<?>> functions = Stream.concat(
                        extensions.stream().flatMap(extension -> extension.tableFunctions().stream()),
                        Stream.of(new CommandFunction(commands)))
                .toList();
        PluginInstaller plugins = engine.part(PluginInstaller.class);
        extensions.forEach(extension -> extension.plugins().forEach(plugins::installPlugin));
        lake.engineStarted(engine.trino);
        plugins.installPlugin(lake);
        plugins.installPlugin(new Catalogs(context -> new WeftConnector(
                node,
                store,
                scopes,
                context.getTypeManager(),
                providers,
                functions,
                Set.of(commands.procedure()),
                access,
                settings.retention(),
                settings.listeners()::internalAddress)));

        RowExpressions expressions = new CompiledExpressions(engine.trino);
        extensions.forEach(extension -> extension.nodeStarted(expressions));
        var pages = new CompressedPages(engine.part(BlockEncodingSerde.class));
        extensions.forEach(extension -> extension.pagesAreWrittenBy(pages));
        engine.part(TaskService.class).serve(node);
        if (node.self().gateway()) {
            engine.startGateway();
            engine.removal = Optional.of(
                    BackgroundLoop.start("attached-commits", () -> REMOVAL_INTERVAL, attachedCommits::removeEnded));
            commands.gatewayStarted(engine.part(DispatchManager.class), engine.part(Admission.class));
            extensions.forEach(extension -> extension.gatewayStarted(engine.queries()));
        } else {
            Catalogs.createOnWorker(engine.part(ConnectorServicesProvider.class));
        }
        // Trino turns every statement away until this is set. Any earlier, it would say that tables do not exist.
        engine.part(AccessControlManager.class).setSystemAccessControls(List.of(new SystemGuard(access, scopes)));
        // The pause meter measures the JVM's pauses, and gains nothing else. It wakes a hundred times a second, for a
        // figure that nothing here reads, so let it run only once something does. See journal/sql-engine.md.
        engine.part(PauseMeter.class).stop();
        engine.part(StartupStatus.class).startupComplete();
        node.membership().observations().watch(engine::trouble);
        SqlReadiness.announce(node.membership());
        return engine;
    }

    /** Whether a member is alive and has finished starting, so that statements use it. Only a gateway can tell. */
    public static boolean isServing(Membership membership, String nodeId) {
        return SqlReadiness.isReady(membership, nodeId);
    }

    /** What a stop of this node must wait for so that it breaks no statement, as the end of a sentence. */
    public Optional<String> unfinishedWork() {
        if (worksForAnotherGateway()) {
            return Optional.of("the statements that use it to end");
        }
        return part(ClusterNode.class).self().gateway() ? part(AwayGate.class).unfinished() : Optional.empty();
    }

    /** Whether this node has a task of a statement that some other node coordinates. */
    private boolean worksForAnotherGateway() {
        boolean gateway = part(ClusterNode.class).self().gateway();
        return part(SqlTaskManager.class).getAllTaskInfo().stream()
                .map(TaskInfo::taskStatus)
                .filter(task -> !task.state().isDone())
                .anyMatch(task -> !gateway
                        || !part(DispatchManager.class)
                                .isQueryRegistered(task.taskId().queryId()));
    }

    /** Why queries cannot run on this node, if they cannot. */
    public Optional<Ailment> trouble() {
        return part(StuckThreads.class).trouble();
    }

    /**
     * The quota of processor time for clients' queries, to which work that they cause outside the engine is charged
     * too.
     */
    public CpuQuota cpuQuota() {
        return part(TokenBucketQuota.class);
    }

    /** Runs the system's own queries. It exists only on a gateway. */
    public InternalQueries queries() {
        return part(GatewayQueries.class);
    }

    /** Fails every statement of a client that is being planned or run here, to free what they hold. */
    public void stopClients() {
        if (part(ClusterNode.class).self().gateway()) {
            part(DispatchManager.class).getQueryTracker().getAllQueries().stream()
                    .filter(query -> !query.isDone() && !QueryOrigin.isSystem(query.getSession()))
                    .forEach(query -> query.fail(HeapGuard.crowdedOut()));
        }
        part(HeapGuard.class).stopClients();
    }

    /** Counts the statements of this node, which must be a gateway. */
    public StatementCounts statementCounts() {
        DispatchManager dispatcher = part(DispatchManager.class);
        QueryManagerStats totals = dispatcher.getStats();
        return new StatementCounts(
                dispatcher.getRunningQueries(),
                dispatcher.getQueuedQueries() + part(Admission.class).waiting(),
                part(Admission.class).refusals(),
                totals.getCompletedQueries().getTotalCount(),
                totals.getFailedQueries().getTotalCount());
    }

    @Override
    public void close() {
        watcher.shutdownNow();
        removal.ifPresent(BackgroundLoop::close);
        part(LifeCycleManager.class).stop();
    }

    private void startGateway() {
        SessionProperties.restrict(part(SessionPropertyManager.class));
        part(CatalogStoreManager.class).loadConfiguredCatalogStore();
        part(ConnectorServicesProvider.class).loadInitialCatalogs();
        part(EventListenerManager.class).loadEventListeners();
        Catalogs.create(part(CatalogManager.class));
        LiveNodes nodes = part(LiveNodes.class);
        RunningTasks tasks = part(RunningTasks.class);
        nodes.refreshNodes(true);
        watcher.scheduleWithFixedDelay(
                () -> {
                    try {
                        nodes.refreshNodes(true);
                        tasks.failThoseOfDeadNodes();
                    } catch (RuntimeException e) {
                        log.error(e, "Cannot update the list of nodes");
                    }
                },
                WATCH_MILLIS,
                WATCH_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    <T> T part(Class<T> type) {
        return trino.getInstance(type);
    }

    /**
     * Checks the port and the scratch directory. Trino would report these failures several seconds later, and at great
     * length.
     */
    private static void prepare(ClusterNode node, EngineSettings settings) {
        int port = node.self().address().port();
        try {
            new ServerSocket(port, 1, node.bindAddress()).close();
        } catch (IOException e) {
            throw new ClusterException("Cannot serve SQL on port %d: %s".formatted(port, e.getMessage()), e);
        }
        try {
            Files.createDirectories(settings.scratch());
        } catch (IOException e) {
            throw new ClusterException("Cannot create %s: %s".formatted(settings.scratch(), e.getMessage()), e);
        }
    }
}
