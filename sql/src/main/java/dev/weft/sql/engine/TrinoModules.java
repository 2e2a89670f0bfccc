package dev.weft.sql.engine;

import static io.airlift.jaxrs.JaxrsBinder.jaxrsBinder;

import com.google.inject.Binder;
import com.google.inject.Module;
import com.google.inject.Provider;
import com.google.inject.Singleton;
import com.google.inject.multibindings.Multibinder;
import com.google.inject.multibindings.OptionalBinder;
import com.google.inject.util.Modules;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.connector.scope.Scopes;
import dev.weft.sql.engine.admission.Abandonment;
import dev.weft.sql.engine.admission.Admission;
import dev.weft.sql.engine.admission.CpuRation;
import dev.weft.sql.engine.admission.LongStatements;
import dev.weft.sql.engine.admission.RationedExecutor;
import dev.weft.sql.engine.admission.Remains;
import dev.weft.sql.engine.admission.RequestMeter;
import dev.weft.sql.engine.admission.YoungestYields;
import dev.weft.sql.engine.command.Commands;
import dev.weft.sql.engine.command.Dialect;
import dev.weft.sql.engine.command.LateColumns;
import dev.weft.sql.engine.guard.Doorman;
import dev.weft.sql.engine.guard.Exposure;
import dev.weft.sql.engine.heap.BodyLimit;
import dev.weft.sql.engine.heap.GuardedFunctions;
import dev.weft.sql.engine.heap.HeapGuard;
import dev.weft.sql.engine.heap.SampleText;
import dev.weft.sql.engine.internal.GatewayQueries;
import dev.weft.sql.engine.internal.InternalSessions;
import dev.weft.sql.engine.nodes.LiveNodes;
import dev.weft.sql.engine.nodes.Rehearsals;
import dev.weft.sql.engine.nodes.SmallStatements;
import dev.weft.sql.engine.nodes.WarmNodeSelector;
import dev.weft.sql.engine.plan.Optimizers;
import dev.weft.sql.engine.plan.RepeatableProperty;
import dev.weft.sql.engine.plan.RestartableProcedures;
import dev.weft.sql.engine.plan.StreamingPlanner;
import dev.weft.sql.engine.task.TaskModule;
import dev.weft.sql.engine.web.Porch;
import dev.weft.sql.engine.web.Probes;
import dev.weft.sql.engine.web.RetryAdvice;
import dev.weft.sql.engine.web.WebResource;
import dev.weft.sql.extension.Extension;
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
import io.trino.eventlistener.EventListenerModule;
import io.trino.exchange.ExchangeManagerModule;
import io.trino.execution.QueryPreparer;
import io.trino.execution.TableExecuteContextManager;
import io.trino.execution.executor.TaskExecutor;
import io.trino.execution.scheduler.NodeSelectorFactory;
import io.trino.execution.scheduler.UniformNodeSelectorFactory;
import io.trino.execution.warnings.WarningCollectorModule;
import io.trino.memory.ClusterMemoryManager;
import io.trino.metadata.FunctionManager;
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
import io.trino.sql.parser.SqlParser;
import io.trino.sql.planner.LocalExecutionPlanner;
import io.trino.sql.planner.PlanOptimizers;
import io.trino.sql.planner.PlanOptimizersFactory;
import io.trino.transaction.TransactionManagerModule;
import jakarta.servlet.Filter;
import java.util.List;
import org.weakref.jmx.guice.MBeanModule;

/** Trino's modules, with our parts in place of some of its own. */
final class TrinoModules {
    private TrinoModules() {}

    static List<Module> of(
            ClusterNode node,
            Exposure exposure,
            Commands commands,
            Scopes scopes,
            CpuRation ration,
            List<Extension> extensions) {
        Module replacements = binder -> {
            binder.bind(SqlParser.class).toInstance(new Dialect(commands, binder.getProvider(HeapGuard.class)));
            binder.bind(LocalExecutionPlanner.class).to(StreamingPlanner.class).in(Singleton.class);
            Multibinder.newSetBinder(binder, SystemSessionPropertiesProvider.class)
                    .addBinding()
                    .to(RepeatableProperty.class);
            Multibinder.newSetBinder(binder, SystemSessionPropertiesProvider.class)
                    .addBinding()
                    .to(SmallStatements.Property.class);
            jaxrsBinder(binder).bindInstance(new Probes(extensions));
            binder.bind(ClusterNode.class).toInstance(node);
            binder.install(new TaskModule(node.self().gateway()));
            binder.bind(CpuRation.class).toInstance(ration);
            binder.bind(Abandonment.OfTasks.class).in(Singleton.class);
            binder.bind(HeapGuard.class).in(Singleton.class);
            binder.bind(SampleText.class).in(Singleton.class);
            binder.bind(FunctionManager.class).to(GuardedFunctions.class).in(Singleton.class);
            binder.bind(TaskExecutor.class).to(RationedExecutor.class).in(Singleton.class);
            Multibinder.newSetBinder(binder, Filter.class)
                    .addBinding()
                    .to(RequestMeter.class)
                    .in(Singleton.class);
            if (exposure.passwords()) {
                binder.install(Doorman.at(node));
            }
            if (node.self().gateway()) {
                bindGateway(binder, node, exposure, scopes);
                binder.install(WebResource.serving(extensions));
                jaxrsBinder(binder).bindInstance(new LateColumns(commands));
                jaxrsBinder(binder).bindInstance(new RetryAdvice(scopes.outcomes()));
                jaxrsBinder(binder).bind(Porch.class);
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
                new TracingModule("weft", Engine.TRINO_VERSION),
                new ServerSecurityModule(),
                new AccessControlModule(),
                new EventListenerModule(),
                new ExchangeManagerModule(),
                new CatalogManagerModule(),
                new TransactionManagerModule(),
                new NodeStateManagerModule(),
                new WarningCollectorModule(),
                new Replacing(new ServerMainModule(Engine.TRINO_VERSION), replacements));
    }

    private static void bindGateway(Binder binder, ClusterNode node, Exposure exposure, Scopes scopes) {
        binder.bind(Scopes.class).toInstance(scopes);
        Provider<GatewayQueries> queries = binder.getProvider(GatewayQueries.class);
        var rehearsals = new Rehearsals(node.clock(), query -> queries.get().rows(query));
        binder.bind(Rehearsals.class).toInstance(rehearsals);
        binder.bind(LiveNodes.class)
                .toInstance(new LiveNodes(node, exposure, new NodeVersion(Engine.TRINO_VERSION), rehearsals));
        binder.bind(InternalNodeManager.class).to(LiveNodes.class);
        binder.bind(ClusterMemoryManager.class).to(QuietMemoryManager.class).in(Singleton.class);
        binder.bind(UniformNodeSelectorFactory.class).in(Singleton.class);
        binder.bind(NodeSelectorFactory.class)
                .to(WarmNodeSelector.Factory.class)
                .in(Singleton.class);
        binder.bind(QuerySessionSupplier.class).in(Singleton.class);
        OptionalBinder.newOptionalBinder(binder, SessionSupplier.class)
                .setBinding()
                .to(InternalSessions.class)
                .in(Singleton.class);
        binder.bind(PlanOptimizersFactory.class).to(Optimizers.class).in(Singleton.class);
        binder.bind(PlanOptimizers.class).in(Singleton.class);
        binder.bind(TableExecuteContextManager.class)
                .to(RestartableProcedures.class)
                .in(Singleton.class);
        binder.bind(SmallStatements.class).in(Singleton.class);
        binder.bind(Admission.class).in(Singleton.class);
        binder.bind(Abandonment.OfStatements.class).in(Singleton.class);
        binder.bind(Remains.class).in(Singleton.class);
        binder.bind(QueryPreparer.class).to(LongStatements.class).in(Singleton.class);
        jaxrsBinder(binder).bind(BodyLimit.class);
        binder.bind(YoungestYields.class).in(Singleton.class);
        binder.bind(GatewayQueries.class).in(Singleton.class);
    }

    /** A bare override would hide the inner module from the bootstrap, which must hand it the configuration. */
    private record Replacing(ServerMainModule server, Module replacements) implements ConfigurationAwareModule {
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
