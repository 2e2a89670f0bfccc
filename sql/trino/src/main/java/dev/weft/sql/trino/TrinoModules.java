package dev.weft.sql.trino;

import static io.airlift.jaxrs.JaxrsBinder.jaxrsBinder;

import com.google.inject.Binder;
import com.google.inject.Module;
import com.google.inject.Provider;
import com.google.inject.Singleton;
import com.google.inject.multibindings.Multibinder;
import com.google.inject.multibindings.OptionalBinder;
import com.google.inject.util.Modules;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Logins;
import dev.weft.sql.tables.audit.Audit;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import dev.weft.sql.trino.admission.AbandonedQueryReaper;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.AdmittingDispatcher;
import dev.weft.sql.trino.admission.AwayGate;
import dev.weft.sql.trino.admission.CancelById;
import dev.weft.sql.trino.admission.KillOwnQuery;
import dev.weft.sql.trino.admission.LongStatements;
import dev.weft.sql.trino.admission.OpenTransactions;
import dev.weft.sql.trino.admission.Pace;
import dev.weft.sql.trino.admission.QueriesTable;
import dev.weft.sql.trino.admission.QuotaTaskExecutor;
import dev.weft.sql.trino.admission.Refusals;
import dev.weft.sql.trino.admission.RequestMeter;
import dev.weft.sql.trino.admission.RestartYoungestQuery;
import dev.weft.sql.trino.admission.SessionRoles;
import dev.weft.sql.trino.admission.StatementGate;
import dev.weft.sql.trino.admission.StatementMemory;
import dev.weft.sql.trino.admission.StuckThreads;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import dev.weft.sql.trino.admission.WeighPlans;
import dev.weft.sql.trino.assignment.AssignmentAnalyzers;
import dev.weft.sql.trino.attach.AttachedCatalogManager;
import dev.weft.sql.trino.attach.AttachedConnectors;
import dev.weft.sql.trino.attach.CredentialFilter;
import dev.weft.sql.trino.attach.Credentials;
import dev.weft.sql.trino.attach.WorkerCatalogs;
import dev.weft.sql.trino.audit.AuditedRequests;
import dev.weft.sql.trino.audit.AuditedStatements;
import dev.weft.sql.trino.audit.FailedStatements;
import dev.weft.sql.trino.command.Commands;
import dev.weft.sql.trino.command.Dialect;
import dev.weft.sql.trino.command.LateColumns;
import dev.weft.sql.trino.command.UpdatesProperty;
import dev.weft.sql.trino.guard.EndpointFilter;
import dev.weft.sql.trino.guard.HostFilter;
import dev.weft.sql.trino.guard.ListenerSettings;
import dev.weft.sql.trino.guard.RestrictedQueries;
import dev.weft.sql.trino.guard.SystemRights;
import dev.weft.sql.trino.heap.GuardedFunctions;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.internal.GatewayQueries;
import dev.weft.sql.trino.internal.InternalSessions;
import dev.weft.sql.trino.mend.FrameBounds;
import dev.weft.sql.trino.mend.RangeSearch;
import dev.weft.sql.trino.nodes.LiveNodes;
import dev.weft.sql.trino.nodes.NodeWarmup;
import dev.weft.sql.trino.nodes.SmallStatements;
import dev.weft.sql.trino.nodes.WarmNodeSelector;
import dev.weft.sql.trino.nodes.WorkerWait;
import dev.weft.sql.trino.plan.BarrierStatistics;
import dev.weft.sql.trino.plan.EncodeResult;
import dev.weft.sql.trino.plan.OneResult;
import dev.weft.sql.trino.plan.Optimizers;
import dev.weft.sql.trino.plan.PatternStatistics;
import dev.weft.sql.trino.plan.RepeatableProperty;
import dev.weft.sql.trino.plan.RestartableProcedures;
import dev.weft.sql.trino.plan.StageSources;
import dev.weft.sql.trino.plan.StreamingPlanner;
import dev.weft.sql.trino.plan.ViewBarriers;
import dev.weft.sql.trino.preempt.QueryInspector;
import dev.weft.sql.trino.reuse.SharedResults;
import dev.weft.sql.trino.shortcut.ShortcutModule;
import dev.weft.sql.trino.shortcut.share.SharingProperty;
import dev.weft.sql.trino.task.TaskModule;
import dev.weft.sql.trino.web.DrainedGate;
import dev.weft.sql.trino.web.LastReplies;
import dev.weft.sql.trino.web.ListeningClients;
import dev.weft.sql.trino.web.NoClientsNotice;
import dev.weft.sql.trino.web.Probes;
import dev.weft.sql.trino.web.RefusedRequests;
import dev.weft.sql.trino.web.RepeatedReplies;
import dev.weft.sql.trino.web.RetryAdvice;
import dev.weft.sql.trino.web.StartupGate;
import dev.weft.sql.trino.web.WebResource;
import io.airlift.configuration.ConfigurationAwareModule;
import io.airlift.configuration.ConfigurationFactory;
import io.airlift.http.server.HttpServerModule;
import io.airlift.jaxrs.JaxrsModule;
import io.airlift.jmx.JmxModule;
import io.airlift.json.JsonModule;
import io.airlift.node.NodeModule;
import io.airlift.tracing.TracingModule;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.connector.CatalogManagerModule;
import io.trino.connector.CoordinatorDynamicCatalogManager;
import io.trino.connector.WorkerDynamicCatalogManager;
import io.trino.connector.system.KillQueryProcedure;
import io.trino.connector.system.QuerySystemTable;
import io.trino.cost.ComposableStatsCalculator;
import io.trino.cost.StatsCalculator;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.FailedDispatchQueryFactory;
import io.trino.event.QueryMonitor;
import io.trino.eventlistener.EventListenerModule;
import io.trino.exchange.ExchangeManagerModule;
import io.trino.execution.ClusterSizeMonitor;
import io.trino.execution.ForQueryExecution;
import io.trino.execution.QueryPreparer;
import io.trino.execution.TableExecuteContextManager;
import io.trino.execution.executor.TaskExecutor;
import io.trino.execution.scheduler.NodeSelectorFactory;
import io.trino.execution.scheduler.UniformNodeSelectorFactory;
import io.trino.execution.warnings.WarningCollectorModule;
import io.trino.memory.ClusterMemoryManager;
import io.trino.metadata.FunctionManager;
import io.trino.metadata.InternalFunctionBundle;
import io.trino.metadata.Metadata;
import io.trino.metadata.SystemSecurityMetadata;
import io.trino.node.InternalNodeManager;
import io.trino.node.WorkerInternalNodeManager;
import io.trino.security.AccessControlModule;
import io.trino.server.NodeStateManagerModule;
import io.trino.server.PrefixObjectNameGeneratorModule;
import io.trino.server.QuerySessionSupplier;
import io.trino.server.ServerMainModule;
import io.trino.server.SessionSupplier;
import io.trino.server.security.ServerSecurityModule;
import io.trino.spi.NodeVersion;
import io.trino.spi.function.FunctionBundle;
import io.trino.spiller.FileSingleStreamSpillerFactory;
import io.trino.spiller.SingleStreamSpillerFactory;
import io.trino.sql.analyzer.AnalyzerFactory;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.planner.LocalExecutionPlanner;
import io.trino.sql.planner.PlanOptimizers;
import io.trino.sql.planner.PlanOptimizersFactory;
import io.trino.sql.rewrite.StatementRewrite;
import io.trino.transaction.TransactionManagerModule;
import jakarta.servlet.Filter;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.weakref.jmx.guice.MBeanModule;

/** Trino's modules, with our parts in place of some of its own. */
final class TrinoModules {
    private TrinoModules() {}

    static List<Module> of(
            ClusterNode node,
            ListenerSettings listenerSettings,
            Commands commands,
            OpenScopes scopes,
            TokenBucketQuota cpuQuota,
            Audit audit,
            List<Extension> extensions) {
        Module replacements = binder -> {
            binder.bind(SqlParser.class).toInstance(new Dialect(commands, binder.getProvider(HeapGuard.class)));
            binder.bind(LocalExecutionPlanner.class).to(StreamingPlanner.class).in(Singleton.class);
            Multibinder.newSetBinder(binder, SystemSessionPropertiesProvider.class)
                    .addBinding()
                    .to(RepeatableProperty.class);
            Multibinder.newSetBinder(binder, SystemSessionPropertiesProvider.class)
                    .addBinding()
                    .to(EncodeResult.Property.class);
            Multibinder.newSetBinder(binder, SystemSessionPropertiesProvider.class)
                    .addBinding()
                    .to(SmallStatements.Property.class);
            Multibinder.newSetBinder(binder, SystemSessionPropertiesProvider.class)
                    .addBinding()
                    .to(UpdatesProperty.class);
            Multibinder.newSetBinder(binder, SystemSessionPropertiesProvider.class)
                    .addBinding()
                    .to(SharingProperty.class);
            var probes = new Probes(extensions);
            jaxrsBinder(binder).bindInstance(probes);
            jaxrsBinder(binder).bindInstance(new NoClientsNotice(node.membership()));
            binder.bind(ClusterNode.class).toInstance(node);
            binder.install(new TaskModule(node.self().gateway()));
            binder.bind(TokenBucketQuota.class).toInstance(cpuQuota);
            binder.bind(AbandonedQueryReaper.OfTasks.class).in(Singleton.class);
            binder.bind(StuckThreads.class).in(Singleton.class);
            binder.bind(FileSingleStreamSpillerFactory.class).in(Singleton.class);
            binder.bind(SingleStreamSpillerFactory.class)
                    .to(BoundedSpills.class)
                    .in(Singleton.class);
            binder.bind(BoundedSpills.class).in(Singleton.class);
            binder.bind(SharedResults.class)
                    .toProvider(BoundedSpills.OfSharedResults.class)
                    .in(Singleton.class);
            binder.bind(HeapGuard.class).in(Singleton.class);
            binder.bind(QueryInspector.class).in(Singleton.class);
            binder.bind(FunctionManager.class).to(GuardedFunctions.class).in(Singleton.class);
            Multibinder.newSetBinder(binder, FunctionBundle.class)
                    .addBinding()
                    .toInstance(InternalFunctionBundle.builder()
                            .scalar(FrameBounds.class)
                            .scalar(RangeSearch.class)
                            .build());
            binder.bind(QuotaTaskExecutor.class).in(Singleton.class);
            binder.bind(TaskExecutor.class).to(QuotaTaskExecutor.class);
            Multibinder.newSetBinder(binder, Filter.class)
                    .addBinding()
                    .to(RequestMeter.class)
                    .in(Singleton.class);
            Multibinder.newSetBinder(binder, Filter.class)
                    .addBinding()
                    .toInstance(new HostFilter(node.membership(), listenerSettings, probes.paths(), audit));
            var logins = new Logins(node.catalog(), node.secret(), node.self().cores());
            if (listenerSettings.passwords()) {
                binder.install(EndpointFilter.at(node, logins));
            }
            if (node.self().gateway()) {
                bindGateway(binder, node, listenerSettings, scopes);
                binder.install(WebResource.serving(extensions));
                jaxrsBinder(binder).bindInstance(new LateColumns(commands));
                jaxrsBinder(binder).bindInstance(new ListeningClients(scopes.outcomes()));
                jaxrsBinder(binder).bindInstance(new RetryAdvice(scopes.outcomes()));
                jaxrsBinder(binder).bindInstance(new CredentialFilter(new Credentials(node.secret()), logins));
                jaxrsBinder(binder).bind(RefusedRequests.class);
                jaxrsBinder(binder).bind(StartupGate.class);
                jaxrsBinder(binder).bindInstance(new DrainedGate(node.membership()));
                binder.bind(Audit.class).toInstance(audit);
                binder.bind(FailedDispatchQueryFactory.class)
                        .to(FailedStatements.class)
                        .in(Singleton.class);
                binder.bind(WriteOutcomes.class).toInstance(scopes.outcomes());
                binder.bind(Commands.class).toInstance(commands);
                binder.bind(QueryMonitor.class).to(AuditedStatements.class).in(Singleton.class);
                jaxrsBinder(binder)
                        .bindInstance(new AuditedRequests(audit, node.catalog(), listenerSettings.passwords()));
            } else {
                binder.bind(InternalNodeManager.class).toInstance(new WorkerInternalNodeManager());
            }
        };
        return List.of(
                new NodeModule(),
                new HttpServerModule(),
                new JsonModule(),
                new JaxrsModule(),
                new MBeanModule(),
                new PrefixObjectNameGeneratorModule("io.trino"),
                new JmxModule(),
                new TracingModule("weft", SqlEngine.TRINO_VERSION),
                new ServerSecurityModule(),
                new AccessControlModule(),
                new EventListenerModule(),
                new ExchangeManagerModule(),
                new Replacing(new CatalogManagerModule(), binder -> {
                    binder.bind(AttachedConnectors.class).in(Singleton.class);
                    if (node.self().gateway()) {
                        binder.bind(CoordinatorDynamicCatalogManager.class)
                                .to(AttachedCatalogManager.class)
                                .in(Singleton.class);
                    } else {
                        binder.bind(WorkerDynamicCatalogManager.class)
                                .to(WorkerCatalogs.class)
                                .in(Singleton.class);
                    }
                }),
                new TransactionManagerModule(),
                new NodeStateManagerModule(),
                new WarningCollectorModule(),
                new Replacing(new ServerMainModule(SqlEngine.TRINO_VERSION), replacements));
    }

    private static void bindGateway(
            Binder binder, ClusterNode node, ListenerSettings listenerSettings, OpenScopes scopes) {
        binder.bind(OpenScopes.class).toInstance(scopes);
        Provider<GatewayQueries> queries = binder.getProvider(GatewayQueries.class);
        var nodeWarmup = new NodeWarmup(node.clock(), query -> queries.get().rows(query));
        binder.bind(NodeWarmup.class).toInstance(nodeWarmup);
        binder.bind(LiveNodes.class)
                .toInstance(
                        new LiveNodes(node, listenerSettings, new NodeVersion(SqlEngine.TRINO_VERSION), nodeWarmup));
        binder.bind(InternalNodeManager.class).to(LiveNodes.class);
        binder.bind(ClusterMemoryManager.class).to(QuietMemoryManager.class).in(Singleton.class);
        binder.bind(UniformNodeSelectorFactory.class).in(Singleton.class);
        binder.bind(NodeSelectorFactory.class)
                .to(WarmNodeSelector.Factory.class)
                .in(Singleton.class);
        OptionalBinder.newOptionalBinder(binder, SystemSecurityMetadata.class)
                .setBinding()
                .toInstance(new SystemRights(
                        new Access(node.catalog(), listenerSettings.passwords()), binder.getProvider(Metadata.class)));
        binder.bind(QuerySessionSupplier.class).in(Singleton.class);
        binder.bind(SessionRoles.class).in(Singleton.class);
        OptionalBinder.newOptionalBinder(binder, SessionSupplier.class)
                .setBinding()
                .to(InternalSessions.class)
                .in(Singleton.class);
        binder.bind(PlanOptimizersFactory.class).to(Optimizers.class).in(Singleton.class);
        binder.bind(AnalyzerFactory.class).to(AssignmentAnalyzers.class).in(Singleton.class);
        binder.bind(OneResult.class).in(Singleton.class);
        binder.bind(StageSources.class).in(Singleton.class);
        binder.bind(EncodeResult.class).in(Singleton.class);
        binder.bind(StatementRewrite.class)
                .toProvider(EncodeResult.PlainRewrites.class)
                .in(Singleton.class);
        binder.bind(ViewBarriers.class).in(Singleton.class);
        binder.bind(ComposableStatsCalculator.class).in(Singleton.class);
        binder.bind(PatternStatistics.class).in(Singleton.class);
        binder.bind(StatsCalculator.class).to(BarrierStatistics.class).in(Singleton.class);
        jaxrsBinder(binder).bind(RestrictedQueries.class);
        binder.bind(QuerySystemTable.class).to(QueriesTable.class).in(Singleton.class);
        if (listenerSettings.passwords()) {
            binder.bind(KillQueryProcedure.class).to(KillOwnQuery.class).in(Singleton.class);
        }
        binder.bind(PlanOptimizers.class).in(Singleton.class);
        binder.bind(TableExecuteContextManager.class)
                .to(RestartableProcedures.class)
                .in(Singleton.class);
        binder.bind(WorkerWait.class).in(Singleton.class);
        binder.bind(ClusterSizeMonitor.class).to(WorkerWait.class);
        binder.bind(SmallStatements.class).in(Singleton.class);
        binder.bind(Admission.class).in(Singleton.class);
        binder.bind(OpenTransactions.class).in(Singleton.class);
        binder.bind(Pace.class).toInstance(new Pace(System::nanoTime));
        binder.bind(WeighPlans.class).in(Singleton.class);
        binder.bind(AbandonedQueryReaper.OfStatements.class).in(Singleton.class);
        binder.bind(StatementMemory.class).in(Singleton.class);
        binder.bind(LongStatements.class).in(Singleton.class);
        binder.bind(QueryPreparer.class).to(LongStatements.class).in(Singleton.class);
        // Trino's own pool starts a new thread for every task until it has a thousand. Admission bounds this one.
        binder.bind(ExecutorService.class)
                .annotatedWith(ForQueryExecution.class)
                .toInstance(Executors.newCachedThreadPool(
                        Thread.ofPlatform().daemon().name("query-execution-", 0).factory()));
        binder.bind(DispatchManager.class).to(AdmittingDispatcher.class).in(Singleton.class);
        jaxrsBinder(binder).bind(AwayGate.class);
        jaxrsBinder(binder).bind(StatementGate.class);
        jaxrsBinder(binder).bind(Refusals.class);
        jaxrsBinder(binder).bind(CancelById.class);
        jaxrsBinder(binder).bind(LastReplies.class);
        jaxrsBinder(binder).bind(RepeatedReplies.class);
        binder.bind(ListenerSettings.class).toInstance(listenerSettings);
        binder.install(new ShortcutModule());
        binder.bind(RestartYoungestQuery.class).in(Singleton.class);
        binder.bind(GatewayQueries.class).in(Singleton.class);
    }

    /**
     * One of Trino's modules with our replacements. A bare override would hide the inner module from the bootstrap, which
     * must hand it the configuration.
     */
    private record Replacing(ConfigurationAwareModule server, Module replacements) implements ConfigurationAwareModule {
        @Override
        public void setConfigurationFactory(ConfigurationFactory factory) {
            server.setConfigurationFactory(factory);
        }

        @Override
        public void configure(Binder binder) {
            binder.install(Modules.override(server).with(replacements));
        }
    }
}
