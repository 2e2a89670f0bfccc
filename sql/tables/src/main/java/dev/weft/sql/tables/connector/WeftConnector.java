package dev.weft.sql.tables.connector;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.merge.BackgroundMerges;
import dev.weft.sql.tables.connector.merge.RunningChanges;
import dev.weft.sql.tables.connector.merge.TableMerger;
import dev.weft.sql.tables.connector.metadata.TableDefinitions;
import dev.weft.sql.tables.connector.metadata.WeftMetadata;
import dev.weft.sql.tables.connector.read.Scans;
import dev.weft.sql.tables.connector.scope.HandleResolver;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.tables.connector.scope.TableListings;
import dev.weft.sql.tables.connector.write.Sinks;
import dev.weft.sql.tables.connector.write.WriterMemory;
import dev.weft.sql.tables.connector.write.WriterRouting;
import dev.weft.store.Store;
import io.trino.spi.HostAddress;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorCapabilities;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorNodePartitioningProvider;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.TableProcedureExecutionMode;
import io.trino.spi.connector.TableProcedureMetadata;
import io.trino.spi.function.BoundSignature;
import io.trino.spi.function.FunctionDependencies;
import io.trino.spi.function.FunctionId;
import io.trino.spi.function.FunctionProvider;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.ScalarFunctionImplementation;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.ConnectorTableFunction;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.ReturnTypeSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.procedure.Procedure;
import io.trino.spi.session.PropertyMetadata;
import io.trino.spi.transaction.IsolationLevel;
import io.trino.spi.type.TypeManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The catalog {@code weft}: stored tables and views, and whatever the extensions add. */
public final class WeftConnector implements Connector {
    public static final String NAME = "weft";

    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("tables-", 0).factory());
    private final HandleResolver handleResolver;
    private final Set<Procedure> procedures;
    private final TableDefinitions definitions;
    private final ManifestTree manifestTree;
    private final TableCommitter committer;
    private final Scans scans;
    private final Sinks sinks;
    private final TableMerger merger;
    private final RunningChanges runningChanges;
    private final Optional<BackgroundMerges> backgroundMerges;
    private final Access access;

    public WeftConnector(
            ClusterNode node,
            Store store,
            OpenScopes scopes,
            TypeManager types,
            List<TableProvider> providers,
            List<TableFunction<?>> functions,
            Set<Procedure> procedures,
            Access access,
            Duration retention,
            Function<Member, HostAddress> hosts) {
        this.access = access;
        long heapBytes = Runtime.getRuntime().maxMemory();
        this.procedures = Set.copyOf(procedures);
        this.definitions = new TableDefinitions(types);
        // A dedicated gateway is sized for its cluster and holds few rows, so much of a large one's heap is free for
        // manifests.
        long spareBytes = node.self().computes() ? 0 : (heapBytes - (1L << 30)) / 3;
        this.manifestTree = new ManifestTree(store, Math.max(heapBytes / 16, spareBytes));
        this.committer = new TableCommitter(node.catalog(), store, manifestTree);
        this.handleResolver = new HandleResolver(
                scopes,
                List.copyOf(providers),
                List.copyOf(functions),
                new TableListings(node.catalog(), store, manifestTree, retention));
        this.scans = new Scans(handleResolver, node.membership(), hosts, store, manifestTree, executor);
        this.sinks = new Sinks(
                store,
                manifestTree,
                executor,
                WriterMemory.ofNode(heapBytes, node.self().cores()));
        this.merger = new TableMerger(node, sinks, committer, definitions::handles);
        this.runningChanges = new RunningChanges(node, scopes::oldestRevisionInAnalysis);
        this.backgroundMerges = node.self().gateway()
                ? Optional.of(new BackgroundMerges(node, store, merger, runningChanges))
                : Optional.empty();
    }

    @Override
    public ConnectorTransactionHandle beginTransaction(IsolationLevel isolation, boolean readOnly, boolean autoCommit) {
        return handleResolver.scopes().begin(autoCommit);
    }

    @Override
    public void commit(ConnectorTransactionHandle transaction) {
        handleResolver.scopes().end(transaction);
    }

    @Override
    public void rollback(ConnectorTransactionHandle transaction) {
        handleResolver.scopes().end(transaction);
    }

    @Override
    public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
        ConnectorMetadata metadata = new WeftMetadata(
                handleResolver.scope(transaction, session),
                handleResolver.names(transaction, session),
                definitions,
                manifestTree,
                committer,
                merger,
                sinks,
                runningChanges,
                access);
        return handleResolver.scopes().outcomes().witnessing(metadata);
    }

    @Override
    public ConnectorAccessControl getAccessControl() {
        // The default refuses to answer, which Trino takes to mean that there are no rules.
        return access.enforced() ? new TableGuard(access) : Connector.super.getAccessControl();
    }

    @Override
    public ConnectorSplitManager getSplitManager() {
        return scans;
    }

    @Override
    public ConnectorPageSourceProvider getPageSourceProvider() {
        return scans;
    }

    @Override
    public ConnectorPageSinkProvider getPageSinkProvider() {
        return sinks;
    }

    @Override
    public ConnectorNodePartitioningProvider getNodePartitioningProvider() {
        return (_, _, routing, types, writers) -> ((WriterRouting) routing).function(types, writers);
    }

    @Override
    public Set<ConnectorTableFunction> getTableFunctions() {
        return handleResolver.functions().stream()
                .map(function -> new ScopedFunction(function, handleResolver.scopes()))
                .collect(Collectors.toSet());
    }

    @Override
    public Optional<FunctionProvider> getFunctionProvider() {
        return Optional.of(new FunctionProvider() {
            @Override
            public TableFunctionProcessorProvider getTableFunctionProcessorProvider(
                    ConnectorTableFunctionHandle handle) {
                return handleResolver.function(handle).processorsFor(handle);
            }

            /** Only a call of a model that could not be planned as its table function gets here. */
            @Override
            public ScalarFunctionImplementation getScalarFunctionImplementation(
                    FunctionId id,
                    BoundSignature signature,
                    FunctionDependencies dependencies,
                    InvocationConvention convention) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "A model cannot be called in this place, such as a row pattern; call it in the select list of a subquery");
            }
        });
    }

    @Override
    public Set<Procedure> getProcedures() {
        return procedures;
    }

    @Override
    public Set<TableProcedureMetadata> getTableProcedures() {
        return Set.of(new TableProcedureMetadata("OPTIMIZE", TableProcedureExecutionMode.coordinatorOnly(), List.of()));
    }

    @Override
    public List<PropertyMetadata<?>> getTableProperties() {
        return TableDefinitions.PROPERTIES;
    }

    @Override
    public Set<ConnectorCapabilities> getCapabilities() {
        return Set.of(ConnectorCapabilities.NOT_NULL_COLUMN_CONSTRAINT);
    }

    @Override
    public void shutdown() {
        backgroundMerges.ifPresent(BackgroundMerges::close);
        merger.close();
        executor.shutdownNow();
    }

    /**
     * Wraps a table function so that the statement's scope is set up before the function is analysed, since it may be
     * the first to look at the catalog.
     */
    private record ScopedFunction(TableFunction<?> function, OpenScopes scopes) implements ConnectorTableFunction {
        @Override
        public String getSchema() {
            return function.getSchema();
        }

        @Override
        public String getName() {
            return function.getName();
        }

        @Override
        public String getDescription() {
            return function.getDescription();
        }

        @Override
        public List<ArgumentSpecification> getArguments() {
            return function.getArguments();
        }

        @Override
        public ReturnTypeSpecification getReturnTypeSpecification() {
            return function.getReturnTypeSpecification();
        }

        @Override
        public TableFunctionAnalysis analyze(
                ConnectorSession session,
                ConnectorTransactionHandle transaction,
                Map<String, Argument> arguments,
                ConnectorAccessControl access) {
            return function.analyze(session, scopes.of(transaction, session), arguments, access);
        }
    }
}
