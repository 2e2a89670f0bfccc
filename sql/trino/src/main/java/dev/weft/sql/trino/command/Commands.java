package dev.weft.sql.trino.command;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.StandardErrorCode.SYNTAX_ERROR;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.access.SignIn;
import dev.weft.sql.tables.audit.InnerReads;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.Unloads;
import dev.weft.store.Store;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.server.BasicQueryInfo;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.procedure.Procedure;
import io.trino.spi.resourcegroups.QueryType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** Runs the extensions' {@link Command}s, each once, on the gateway that received it. */
public final class Commands {

    private final List<Extension> extensions;
    private final Store store;
    private final OpenScopes scopes;
    private final Map<String, CompletableFuture<List<List<Object>>>> running = new ConcurrentHashMap<>();
    /**
     * The ids of the queries that return a command's rows, and whether each is answered as an update. The most recently used are kept, and a client that waits
     * keeps using its own.
     */
    private final Cache<String, Boolean> queriesOfCommands =
            CacheBuilder.newBuilder().maximumSize(10_000).build();

    private volatile DispatchManager dispatcher;
    private volatile Admission admission;
    private volatile BiConsumer<BasicQueryInfo, Call> witness = (_, _) -> {};

    /**
     * A statement's text, and the catalog and schema in which its names resolve.
     *
     * @param transaction the scope of the transaction that the client has begun, if it has
     */
    public record Call(String id, String sql, String catalog, String schema, Optional<ConnectorScope> transaction)
            implements ConnectorTableFunctionHandle {
        static Call of(String sql, String catalog, String schema, Optional<ConnectorScope> transaction) {
            return new Call(
                    UUID.randomUUID().toString(),
                    sql,
                    Objects.requireNonNullElse(catalog, WeftConnector.NAME),
                    Objects.requireNonNullElse(schema, Tables.DEFAULT_SCHEMA),
                    transaction);
        }
    }

    public Commands(List<Extension> extensions, Store store, OpenScopes scopes) {
        this.scopes = scopes;
        this.extensions = extensions;
        this.store = store;
    }

    public void gatewayStarted(DispatchManager gatewayDispatcher, Admission gatewayAdmission) {
        admission = gatewayAdmission;
        dispatcher = gatewayDispatcher;
    }

    /** Has each command reported just before it runs, together with the statement that runs it. */
    public void reportTo(BiConsumer<BasicQueryInfo, Call> newWitness) {
        witness = newWitness;
    }

    /** The ordinary SQL that runs a statement, if it is a command. */
    Optional<String> asCall(String sql) {
        String call = "%s.%s.%s('%s', current_catalog, current_schema)"
                .formatted(WeftConnector.NAME, TableFunction.SCHEMA, Command.ROUTINE, sql.replace("'", "''"));
        return find(sql)
                .map(command -> command.columns().isEmpty() ? "CALL " + call : "SELECT * FROM TABLE(" + call + ")");
    }

    /** Whether the text is a command, well formed or not. */
    public boolean recognises(String sql) {
        try {
            return find(sql).isPresent();
        } catch (TrinoException _) {
            return true;
        }
    }

    Command parse(String sql) {
        return Optional.ofNullable(sql)
                .flatMap(this::find)
                .orElseThrow(() -> new TrinoException(SYNTAX_ERROR, "Not one of Weft's own statements"));
    }

    /** The procedure that runs the commands which return no rows. */
    public Procedure procedure() {
        try {
            MethodHandle run = MethodHandles.lookup()
                    .bind(
                            this,
                            "runToEnd",
                            MethodType.methodType(
                                    void.class, ConnectorSession.class, String.class, String.class, String.class));
            return new Procedure(
                    TableFunction.SCHEMA,
                    Command.ROUTINE,
                    CommandFunction.ARGUMENTS.stream()
                            .map(name -> new Procedure.Argument(name, VARCHAR))
                            .toList(),
                    run);
        } catch (ReflectiveOperationException e) {
            throw new AssertionError(e);
        }
    }

    /** Notes, while it is being analysed, that a query returns a command's rows. */
    void announce(ConnectorSession session, Command command) {
        queriesOfCommands.put(session.getQueryId(), command.isUpdate() && UpdatesProperty.isSetIn(session));
    }

    boolean isCommand(String queryId) {
        return queriesOfCommands.getIfPresent(queryId) != null && !isOnlyDescribed(queryId);
    }

    /** The analysis cannot ask this, since it may run before the engine lists its query. */
    private boolean isOnlyDescribed(String queryId) {
        return dispatcher
                .getQueryTracker()
                .tryGetQuery(new QueryId(queryId))
                .flatMap(query -> query.getBasicQueryInfo().getQueryType())
                .equals(Optional.of(QueryType.DESCRIBE));
    }

    boolean isAnsweredAsUpdate(String queryId) {
        return Boolean.TRUE.equals(queriesOfCommands.getIfPresent(queryId));
    }

    /** Starts a command. If Trino restarts the query, the same call arrives again and joins the first. */
    CompletableFuture<List<List<Object>>> start(ConnectorSession session, Call call) {
        DispatchQuery query = dispatcher.getQuery(new QueryId(session.getQueryId()));
        CompletableFuture<List<List<Object>>> result = new CompletableFuture<>();
        CompletableFuture<List<List<Object>>> earlier = running.putIfAbsent(call.id(), result);
        if (earlier != null) {
            return earlier;
        }
        if (query.isDone()) {
            // The first call may have come, and been forgotten.
            running.remove(call.id());
            result.completeExceptionally(new TrinoException(GENERIC_USER_ERROR, "The statement has ended"));
            return result;
        }
        Thread thread = Thread.ofPlatform()
                .daemon()
                .name("command-" + session.getQueryId())
                .start(() -> run(session, call, result));
        query.addStateChangeListener(state -> {
            if (state.isDone()) {
                running.remove(call.id());
                thread.interrupt();
            }
        });
        return result;
    }

    static List<List<Object>> await(CompletableFuture<List<List<Object>>> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            throw (TrinoException) e.getCause();
        }
    }

    private void runToEnd(ConnectorSession session, String sql, String catalog, String schema) {
        await(start(session, Call.of(sql, catalog, schema, Optional.empty())));
    }

    private void run(ConnectorSession session, Call call, CompletableFuture<List<List<Object>>> result) {
        try (ConnectorScope own = new ConnectorScope(store)) {
            ConnectorScope scope =
                    call.transaction().map(handle -> scopes.of(handle, session)).orElse(own);
            SignIn.requireConfirmed(session.getIdentity().getExtraCredentials());
            scope.identify(session.getIdentity());
            Command command = parse(call.sql());
            if (!command.onlyReads()) {
                Unloads.checkMayChange(
                        dispatcher.getQuery(new QueryId(session.getQueryId())).getSession());
            }
            witness.accept(dispatcher.getQueryInfo(new QueryId(session.getQueryId())), call);
            switch (command.weight()) {
                case BRIEF -> {}
                case SCANNING -> admission.awaitScanLane(new QueryId(session.getQueryId()));
                case WAITING -> admission.leaveLane(new QueryId(session.getQueryId()));
            }
            var context = new Command.Context(session, call.catalog(), call.schema(), scope);
            result.complete(scopes.outcomes()
                    .witnessing(
                            session,
                            () -> ScopedValue.where(InnerReads.COMMAND, session.getQueryId())
                                    .call(() -> command.run(context))));
        } catch (TrinoException e) {
            result.completeExceptionally(e);
        } catch (Throwable e) {
            result.completeExceptionally(new TrinoException(
                    GENERIC_USER_ERROR, Objects.requireNonNullElse(e.getMessage(), e.toString()), e));
        }
    }

    private Optional<Command> find(String sql) {
        return extensions.stream()
                .flatMap(extension -> extension.command(sql).stream())
                .findFirst();
    }
}
