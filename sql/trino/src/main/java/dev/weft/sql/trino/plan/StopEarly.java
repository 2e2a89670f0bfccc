package dev.weft.sql.trino.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import dev.weft.sql.tables.connector.handle.FirstRows;
import dev.weft.sql.tables.connector.handle.FirstRows.Order;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import io.trino.Session;
import io.trino.metadata.Metadata;
import io.trino.operator.project.PageFilter;
import io.trino.operator.project.SelectedPositions;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SortOrder;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.Domain;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.DeterminismEvaluator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.MergeWriterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TopNNode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Narrows the scan under a {@code LIMIT} to where the connector has found enough {@link FirstRows}. The plan still filters, sorts and counts.
 * A change is left alone, since its scans say what it conflicts with, and so is all below a {@link BarrierNode}.
 */
record StopEarly(Metadata metadata, PageFunctionCompiler compiler) implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode node, Context context) {
        Optional<PlanNode> done = switch (node) {
            case BarrierNode _, MergeWriterNode _ -> Optional.of(node);
            case LimitNode limit
            when !limit.isWithTies() && !limit.requiresPreSortedInputs() ->
                selection(limit.getSource()).flatMap(rows -> anyRows(limit, rows, context.session()));
            case TopNNode top -> selection(top.getSource()).flatMap(rows -> topRows(top, rows, context.session()));
            default -> Optional.empty();
        };
        return done.orElseGet(() -> {
            List<PlanNode> sources = node.getSources().stream()
                    .map(source -> optimize(source, context))
                    .toList();
            return sources.equals(node.getSources()) ? node : node.replaceChildren(sources);
        });
    }

    /** Values of a key that so many of the selected rows have. Those of no other row come before theirs, NULL and NaN aside. */
    Optional<Domain> leadingValues(Selection rows, ScanHandle among, long count, Order order, Session session) {
        return ValueHash.supports(order.key().type())
                ? ask(rows, among, count, Optional.of(order), session).map(Domain.class::cast)
                : Optional.empty();
    }

    private Optional<PlanNode> anyRows(LimitNode limit, Selection rows, Session session) {
        return ask(rows, rows.handle(), limit.getCount(), Optional.empty(), session)
                .map(end -> rows.scanning(rows.handle().upTo((FirstRows.End) end), limit));
    }

    private Optional<PlanNode> topRows(TopNNode top, Selection rows, Session session) {
        Symbol first = top.getOrderingScheme().orderBy().getFirst();
        SortOrder order = top.getOrderingScheme().ordering(first);
        return origin(first, top.getSource())
                .map(rows::column)
                .flatMap(key -> leadingValues(
                                rows, rows.handle(), top.getCount(), new Order(key, !order.isAscending()), session)
                        .map(values -> Domain.create(values.getValues(), order.isNullsFirst()))
                        .map(values -> rows.scanning(rows.handle().where(key, values), top)));
    }

    private static Optional<Selection> selection(PlanNode node) {
        return node instanceof ProjectNode project ? selection(project.getSource()) : Selection.of(node);
    }

    /** What a symbol is called below some projections, unless they compute it. */
    private static Optional<Symbol> origin(Symbol symbol, PlanNode node) {
        if (!(node instanceof ProjectNode project)) {
            return Optional.of(symbol);
        }
        return project.getAssignments().get(symbol) instanceof Reference same
                ? origin(Symbol.from(same), project.getSource())
                : Optional.empty();
    }

    private Optional<Object> ask(Selection rows, ScanHandle among, long count, Optional<Order> order, Session session) {
        List<Symbol> used = List.copyOf(SymbolsExtractor.extractUnique(rows.condition()));
        List<WeftColumn> columns = used.stream().map(rows::column).toList();
        if (count == 0 || !DeterminismEvaluator.isDeterministic(rows.condition())) {
            return Optional.empty();
        }
        return metadata.getInfo(
                session,
                rows.table(new FirstRows(
                        among, count, order, columns, matches(rows.condition(), used, session.toConnectorSession()))));
    }

    private Function<SourcePage, int[]> matches(Expression condition, List<Symbol> columns, ConnectorSession session) {
        if (condition.equals(Booleans.TRUE)) {
            return page -> IntStream.range(0, page.getPositionCount()).toArray();
        }
        Supplier<PageFilter> compiled = Suppliers.memoize(
                () -> compiler.compileFilter(condition, Maps.toMap(columns, columns::indexOf), Optional.empty())
                        .get());
        return page -> {
            PageFilter filter = compiled.get();
            SelectedPositions rows =
                    filter.filter(session, filter.getInputChannels().getInputChannels(page));
            int end = rows.getOffset() + rows.size();
            return rows.isList()
                    ? Arrays.copyOfRange(rows.getPositions(), rows.getOffset(), end)
                    : IntStream.range(rows.getOffset(), end).toArray();
        };
    }
}
