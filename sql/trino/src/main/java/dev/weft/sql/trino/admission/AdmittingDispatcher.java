package dev.weft.sql.trino.admission;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.SettableFuture;
import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import io.airlift.units.Duration;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.Tracer;
import io.trino.dispatcher.DispatchExecutor;
import io.trino.dispatcher.DispatchInfo;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.dispatcher.DispatchQueryFactory;
import io.trino.dispatcher.FailedDispatchQueryFactory;
import io.trino.event.QueryMonitor;
import io.trino.execution.QueryIdGenerator;
import io.trino.execution.QueryInfo;
import io.trino.execution.QueryManagerConfig;
import io.trino.execution.QueryPreparer;
import io.trino.execution.QueryState;
import io.trino.execution.resourcegroups.ResourceGroupManager;
import io.trino.metadata.SessionPropertyManager;
import io.trino.security.AccessControl;
import io.trino.server.BasicQueryInfo;
import io.trino.server.SessionContext;
import io.trino.server.SessionPropertyDefaults;
import io.trino.server.SessionSupplier;
import io.trino.server.protocol.Slug;
import io.trino.spi.QueryId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Trino's dispatcher, which takes a statement up only when {@link Admission} has given it a slot, and the {@link Bypass} has no answer. */
public final class AdmittingDispatcher extends DispatchManager {
    private final Admission admission;
    private final Provider<Bypass> bypass;
    private final OpenTransactions transactions;
    private final WriteOutcomes outcomes;
    private final Catalog catalog;

    /** The id of the account that sent each statement, for as long as the engine remembers the statement. */
    private final Map<DispatchQuery, String> senders = new MapMaker().weakKeys().makeMap();

    @Inject
    AdmittingDispatcher(
            ClusterNode node,
            Admission admission,
            Provider<Bypass> bypass,
            OpenTransactions transactions,
            OpenScopes scopes,
            QueryIdGenerator ids,
            QueryPreparer preparer,
            ResourceGroupManager<?> groups,
            DispatchQueryFactory queries,
            FailedDispatchQueryFactory failedQueries,
            AccessControl accessControl,
            SessionSupplier sessions,
            SessionPropertyDefaults defaults,
            SessionPropertyManager properties,
            Tracer tracer,
            QueryManagerConfig config,
            DispatchExecutor executor,
            QueryMonitor monitor) {
        super(
                ids,
                preparer,
                groups,
                queries,
                failedQueries,
                accessControl,
                sessions,
                defaults,
                properties,
                tracer,
                config,
                executor,
                monitor);
        this.admission = admission;
        this.bypass = bypass;
        this.transactions = transactions;
        this.outcomes = scopes.outcomes();
        this.catalog = node.catalog();
    }

    @Override
    public ListenableFuture<Void> createQuery(QueryId id, Span span, Slug slug, SessionContext context, String text) {
        String sender = Accounts.idOf(catalog.latest(), context.getIdentity().getUser());
        SettableFuture<Void> created = SettableFuture.create();
        admission.asked(id);
        bypass.get().answers(id).thenAccept(answered -> {
            if (answered) {
                created.set(null);
            } else {
                admission.submit(id).thenRun(() -> created.setFuture(super.createQuery(id, span, slug, context, text)));
            }
        });
        created.addListener(
                () -> getQueryTracker().tryGetQuery(id).ifPresent(query -> track(query, sender)),
                MoreExecutors.directExecutor());
        return Futures.nonCancellationPropagating(created);
    }

    /** A statement that has its answer counts as queued, and the reply which would say so carries the answer instead. */
    @Override
    public Optional<DispatchInfo> getDispatchInfo(QueryId id) {
        return bypass.get().holdsAnswer(id)
                ? Optional.of(DispatchInfo.queued(Duration.ZERO, Duration.ZERO))
                : super.getDispatchInfo(id);
    }

    @Override
    public boolean isQueryRegistered(QueryId id) {
        return super.isQueryRegistered(id) || bypass.get().holdsAnswer(id);
    }

    @Override
    public List<BasicQueryInfo> getQueries() {
        return Stream.concat(
                        super.getQueries().stream(),
                        bypass.get().latest().values().stream()
                                .map(answered -> answered.getBasicQueryInfo(Optional.empty())))
                .toList();
    }

    @Override
    public Optional<QueryInfo> getFullQueryInfo(QueryId id) {
        return super.getFullQueryInfo(id)
                .or(() -> Optional.ofNullable(bypass.get().latest().get(id))
                        .map(answered -> answered.updateQueryInfo(Optional.empty())));
    }

    /** Tells, among the statements sent under a user's name, those of another account. For an administrator there are none. */
    Predicate<QueryId> ofANamesake(String user) {
        Snapshot snapshot = catalog.latest();
        Account account = Accounts.find(snapshot, user).orElse(null);
        if (account == null || Accounts.namesOf(snapshot, user).contains(Accounts.ADMINISTRATORS)) {
            return _ -> false;
        }
        // The sender of one that has just expired, or that a shortcut answered, is not known.
        return id -> !account.isMeantBy(getQueryTracker()
                .tryGetQuery(id)
                .map(query -> senders.getOrDefault(query, account.id()))
                .orElse(Account.NO_ID));
    }

    private void track(DispatchQuery query, String sender) {
        senders.put(query, sender);
        admission.track(query);
        transactions.watch(query);
        query.addStateChangeListener(state -> {
            if (state == QueryState.FAILED) {
                outcomes.ruleOutCommit(query.getQueryId().id());
            }
        });
    }
}
