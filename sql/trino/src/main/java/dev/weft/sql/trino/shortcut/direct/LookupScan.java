package dev.weft.sql.trino.shortcut.direct;

import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.tables.connector.read.FileSplit;
import dev.weft.sql.tables.connector.read.LookupSplit;
import dev.weft.sql.trino.shortcut.statement.Answer;
import io.airlift.concurrent.MoreFutures;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.connector.CatalogHandle;
import io.trino.metadata.Split;
import io.trino.metadata.TableHandle;
import io.trino.spi.Page;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.FunctionType;
import io.trino.spi.type.TypeUtils;
import io.trino.split.PageSourceManager;
import io.trino.split.PageSourceProvider;
import io.trino.split.SplitManager;
import io.trino.split.SplitSource;
import io.trino.sql.PlannerContext;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.DomainTranslator;
import io.trino.sql.planner.ExpressionNodeInliner;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.plan.TableScanNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the few small files that may hold some keys. Trino finds the keys in the conditions, once the slots have values. */
final class LookupScan implements ShortRun.Step {
    private static final int SPLITS_MAX = 64;
    private static final long BYTES_MAX = 8 << 20;

    record Storage(SplitManager splits, PageSourceManager pages) {}

    private final CatalogHandle catalog;
    private final ConnectorTableHandle table;
    private final Map<Symbol, ColumnHandle> assignments;
    private final List<ColumnHandle> columns;
    private final Expression condition;
    private final PlannerContext planner;
    private final Storage storage;

    /** The largest parts of the condition that read no column. */
    private final Map<Expression, SlottedExpression> constants = new HashMap<>();

    LookupScan(
            TableScanNode node,
            List<Symbol> wanted,
            List<Expression> conditions,
            PlannerContext planner,
            PageFunctionCompiler compiler,
            Storage storage) {
        this.catalog = node.getTable().catalogHandle();
        this.table = node.getTable().connectorHandle();
        this.assignments = node.getAssignments();
        this.columns = wanted.stream().map(assignments::get).toList();
        this.condition = IrUtils.combineConjuncts(
                conditions.stream().filter(LookupScan::readsColumns).toList());
        this.planner = planner;
        this.storage = storage;
        findConstants(condition, compiler);
    }

    @Override
    public void produce(ShortRun run, Consumer<Page> out) {
        Optional<TableHandle> narrowed = narrowed(run);
        if (narrowed.isEmpty()) {
            return;
        }
        PageSourceProvider files = storage.pages.createPageSourceProvider(catalog);
        for (Split split : splitsOf(narrowed.get(), run.session)) {
            try (ConnectorPageSource rows = files.createPageSource(
                    run.session,
                    new Split(catalog, new LookupSplit((FileSplit) split.getConnectorSplit())),
                    narrowed.get(),
                    Optional.empty(),
                    columns,
                    DynamicFilter.EMPTY,
                    _ -> {})) {
                while (!rows.isFinished()) {
                    Checkpoint.pass();
                    if (rows.getNextSourcePage() instanceof SourcePage page && page.getPositionCount() > 0) {
                        out.accept(page.getPage());
                    }
                }
                run.effort = new Answer.Effort(
                        run.effort.splits() + 1,
                        run.effort.rows() + rows.getCompletedPositions().orElse(0),
                        run.effort.bytes() + rows.getCompletedBytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The scan for this run's keys. It is empty if no row can have them. */
    private Optional<TableHandle> narrowed(ShortRun run) {
        Map<Expression, Constant> values = new HashMap<>();
        constants.forEach((part, compiled) -> values.put(
                part,
                new Constant(
                        part.type(), TypeUtils.readNativeValue(part.type(), compiled.evaluate(run, new Page(1)), 0))));
        TupleDomain<ColumnHandle> keys = DomainTranslator.getExtractionResult(
                        planner, run.session, ExpressionNodeInliner.replaceExpression(condition, values))
                .getTupleDomain()
                .transformKeys(assignments::get);
        if (keys.isNone()) {
            return Optional.empty();
        }
        if (keys.getDomains().orElseThrow().values().stream()
                .noneMatch(domain -> domain.getValues().isDiscreteSet())) {
            throw new ShortRun.TooMuch();
        }
        var whole = new TableHandle(catalog, table, run.scope);
        return Optional.of(planner.getMetadata()
                .applyFilter(run.session, whole, new Constraint(keys))
                .map(ConstraintApplicationResult::getHandle)
                .orElse(whole));
    }

    private List<Split> splitsOf(TableHandle scan, Session session) {
        List<Split> splits = new ArrayList<>();
        try (SplitSource source = storage.splits.getSplits(
                session, Span.getInvalid(), scan, DynamicFilter.EMPTY, Constraint.alwaysTrue())) {
            SplitSource.SplitBatch batch;
            do {
                batch = MoreFutures.getFutureValue(source.getNextBatch(SPLITS_MAX + 1));
                splits.addAll(batch.getSplits());
                if (splits.size() > SPLITS_MAX
                        || splits.stream()
                                        .mapToLong(split -> ((FileSplit) split.getConnectorSplit()).work())
                                        .sum()
                                > BYTES_MAX) {
                    throw new ShortRun.TooMuch();
                }
            } while (!batch.isLastBatch());
        }
        return splits;
    }

    private void findConstants(Expression part, PageFunctionCompiler compiler) {
        if (part instanceof Constant || part.type() instanceof FunctionType) {
            return;
        }
        if (readsColumns(part)) {
            part.children().forEach(child -> findConstants(child, compiler));
        } else {
            constants.put(part, SlottedExpression.of(part, List.of(), compiler));
        }
    }

    private static boolean readsColumns(Expression expression) {
        return !SymbolsExtractor.extractUnique(expression).stream().allMatch(Slots::isSlot);
    }
}
