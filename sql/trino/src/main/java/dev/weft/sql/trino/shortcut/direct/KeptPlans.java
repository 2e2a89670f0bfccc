package dev.weft.sql.trino.shortcut.direct;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import com.google.inject.Inject;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.catalog.CatalogReads;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.preempt.Stops;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import dev.weft.sql.trino.command.UpdatesProperty;
import dev.weft.sql.trino.guard.ListenerSettings;
import dev.weft.sql.trino.guard.SessionProperties;
import dev.weft.sql.trino.shortcut.statement.Answer;
import dev.weft.sql.trino.shortcut.statement.Asker;
import dev.weft.sql.trino.shortcut.statement.Basis;
import dev.weft.sql.trino.shortcut.statement.Drafts;
import dev.weft.sql.trino.shortcut.statement.QueryText;
import dev.weft.sql.trino.shortcut.statement.QueryText.Spelling;
import io.airlift.log.Logger;
import io.trino.Session;
import io.trino.client.ClientCapabilities;
import io.trino.client.Column;
import io.trino.server.protocol.JsonBytesQueryDataProducer;
import io.trino.server.protocol.ProtocolUtil;
import io.trino.server.protocol.QueryResultRows;
import io.trino.spi.type.Type;
import io.trino.split.PageSourceManager;
import io.trino.split.SplitManager;
import io.trino.sql.PlannerContext;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Constant;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The short path. A shape of statement is tried here only after one of that shape has been admitted and drafted as an ordinary query.
 * Its plan is then kept for as long as its {@link Basis} holds in each statement's own snapshot, and is otherwise made again.
 */
public final class KeptPlans {
    private static final Logger LOG = Logger.get(KeptPlans.class);
    private static final Duration KEPT_WHEN_IDLE = Duration.ofHours(1);
    private static final int LITERALS_MAX = 2000;

    /** About what each column and each operation of a plan takes, with its part of a compiled class. */
    private static final int PART_BYTES = 1 << 10;

    /** Any other property says how a query is to run, or changes its plan. */
    private static final Set<String> HARMLESS_PROPERTIES = Set.of(
            SessionProperties.RESULT_SHARING,
            UpdatesProperty.NAME,
            InternalQuery.JOINING_NODES,
            "time_zone_id",
            "retry_policy");

    private record Key(
            List<String> shape, List<String> otherLiterals, List<Type> slots, List<String> settings, String user) {}

    private record Kept(Basis basis, List<Column> columns, List<Type> types, ShortRun.Step root, int bytes) {}

    private final boolean rightsDiffer;
    private final Drafts drafts;
    private final Steps steps;
    private final LiteralValues literalValues;

    /** The shapes that are worth trying. Each gets its slots when it is first tried. */
    private final Cache<List<String>, Optional<SlotChoice>> shapes = CacheBuilder.newBuilder()
            .expireAfterAccess(KEPT_WHEN_IDLE)
            .maximumWeight(Heap.BYTES / 256)
            .weigher((List<String> shape, Optional<SlotChoice> _) -> bytesOf(shape))
            .build();

    private final Cache<Key, Kept> plans = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(KEPT_WHEN_IDLE)
            .maximumWeight(Heap.BYTES / 64)
            .weigher((Key _, Kept plan) -> plan.bytes)
            .build();

    private final Cache<Key, Boolean> tooSlow = CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofSeconds(10))
            .maximumSize(32)
            .build();

    @Inject
    KeptPlans(
            ListenerSettings listeners,
            Drafts drafts,
            PlannerContext planner,
            PageFunctionCompiler compiler,
            SplitManager splits,
            PageSourceManager pages) {
        this.rightsDiffer = listeners.passwords();
        this.drafts = drafts;
        this.literalValues = new LiteralValues(planner, compiler);
        this.steps = new Steps(planner, compiler, new LookupScan.Storage(splits, pages));
    }

    /** Is shown the draft of an ordinary query that has a {@link Basis}. Returns whether others of its shape will be tried. */
    public boolean learn(QueryText text, PlanNode draft) {
        if (text.literals().size() > LITERALS_MAX || !Steps.fits(draft)) {
            return false;
        }
        shapes.asMap().putIfAbsent(text.shape(), Optional.empty());
        return true;
    }

    public boolean isWorthTrying(Asker asker) {
        return shapes.getIfPresent(asker.text().shape()) != null
                && HARMLESS_PROPERTIES.containsAll(
                        asker.session().getSystemProperties().keySet());
    }

    /**
     * It is empty if the statement needs a query, be it only to fail as a query does.
     *
     * @param signIn what its sender was signed in by, if that was before the statement arrived
     */
    public Optional<Answer> answer(Asker asker, CatalogReads signIn) {
        try {
            return drafts.inTransaction(asker.session(), session -> answer(asker, session, signIn));
        } catch (RuntimeException e) {
            LOG.debug(e, "No short path for %s", asker.id());
            return Optional.empty();
        }
    }

    public void sweep() {
        shapes.cleanUp();
        plans.cleanUp();
    }

    private Optional<Answer> answer(Asker asker, Session session, CatalogReads signIn) {
        QueryText text = asker.text();
        SlotChoice choice = choiceOf(text, session);
        List<Spelling> literals = choice.values(text);
        List<Constant> values = literals.stream()
                .map(literal -> literalValues.of(literal.parsed(), session))
                .toList();
        var key = new Key(
                text.shape(),
                choice.others(text),
                values.stream().map(Constant::type).toList(),
                asker.settings(),
                rightsDiffer ? asker.user() : "");
        if (tooSlow.getIfPresent(key) != null) {
            return Optional.empty();
        }
        ConnectorScope scope = drafts.scopeOf(session);
        Snapshot snapshot = scope.snapshot();
        if (!signIn.holdIn(snapshot)) {
            return Optional.empty();
        }
        Deadline limit = Deadline.after(TokenBucketQuota.FREE_PLANNING.dividedBy(2));
        try {
            Kept plan = plans.getIfPresent(key);
            if (plan == null || !plan.basis.holdsFor(session, snapshot)) {
                plan = plan(asker, session, Slots.written(text, literals, key.slots));
                plans.put(key, plan);
            }
            return run(plan, new ShortRun(session, scope, values));
        } catch (RuntimeException e) {
            if (limit.passed()) {
                tooSlow.put(key, true);
            }
            throw e;
        }
    }

    private SlotChoice choiceOf(QueryText text, Session session) {
        return shapes.asMap().getOrDefault(text.shape(), Optional.empty()).orElseGet(() -> {
            SlotChoice choice = SlotChoice.of(text, drafts.parse(session, text.sent()));
            shapes.put(text.shape(), Optional.of(choice));
            return choice;
        });
    }

    private Kept plan(Asker asker, Session session, String withSlots) {
        Drafts.Draft draft = drafts.draft(session, withSlots);
        Basis basis = drafts.basisOf(session, asker.text(), draft)
                .filter(_ -> Steps.fits(draft.plan()))
                .orElseThrow(ShortRun.TooMuch::new);
        OutputNode output = (OutputNode) draft.plan();
        List<Type> types = output.getOutputSymbols().stream().map(Symbol::type).toList();
        List<Column> columns = Streams.zip(
                        output.getColumnNames().stream(),
                        types.stream(),
                        (name, type) -> ProtocolUtil.createColumn(
                                name,
                                type,
                                asker.can(ClientCapabilities.PARAMETRIC_DATETIME),
                                asker.can(ClientCapabilities.NUMBER),
                                asker.can(ClientCapabilities.VARIANT),
                                asker.can(ClientCapabilities.VARIANT_BINARY)))
                .toList();
        List<String> texts = Streams.concat(
                        Stream.of(withSlots, asker.text().body()),
                        asker.settings().stream(),
                        draft.tables().stream().flatMap(table -> table.getViewText().stream()))
                .toList();
        int parts = SymbolsExtractor.extractOutputSymbols(output).size() / 4 + types.size() + Steps.sizeOf(output);
        return new Kept(
                basis,
                columns,
                types,
                steps.compile(output.getSource(), output.getOutputSymbols(), List.of()),
                basis.bytes() + bytesOf(texts) + PART_BYTES * parts);
    }

    private static Optional<Answer> run(Kept plan, ShortRun run) {
        QueryResultRows rows = QueryResultRows.queryResultRowsBuilder()
                .withTypes(plan.types)
                .addPages(run.collect(plan.root, Steps.ROWS_MAX))
                .build();
        // TRY and its like may have taken a stop for a reason to give NULL.
        Stops.repeat();
        return Answer.withoutRows(
                        plan.columns, plan.basis.tables(), plan.basis.hidesRows() ? Answer.Effort.NONE : run.effort)
                .plus(new JsonBytesQueryDataProducer(run.session, plan.types).produce(null, rows, _ -> {}));
    }

    private static int bytesOf(List<String> texts) {
        return texts.stream().mapToInt(text -> 64 + 2 * text.length()).sum();
    }
}
