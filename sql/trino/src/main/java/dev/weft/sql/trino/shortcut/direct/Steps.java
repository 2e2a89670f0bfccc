package dev.weft.sql.trino.shortcut.direct;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.trino.shortcut.direct.ShortRun.Step;
import io.trino.operator.SimplePageWithPositionComparator;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.Type;
import io.trino.sql.PlannerContext;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Reference;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.ExpressionSymbolInliner;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.ValuesNode;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compiles a draft that is one chain of plan nodes. Nothing is moved, so a reader's expressions see only the rows that a view lets
 * through. Columns that nobody wants are left out, and conditions are shown to the scan, which may skip files by them.
 */
record Steps(PlannerContext planner, PageFunctionCompiler compiler, LookupScan.Storage storage) {
    static final int ROWS_MAX = 1000;

    private static final int NODES_MAX = 100;
    private static final int PARTS_MAX = 4000;

    /** Whether a draft can be compiled, and has some chance of being a lookup. */
    static boolean fits(PlanNode plan) {
        List<PlanNode> nodes = PlanNodeSearcher.searchFrom(plan).findAll();
        return nodes.size() <= NODES_MAX
                && nodes.stream().allMatch(Steps::isKnown)
                && (nodes.stream().noneMatch(TableScanNode.class::isInstance)
                        || nodes.stream().anyMatch(FilterNode.class::isInstance))
                && sizeOf(plan) <= PARTS_MAX
                && ExpressionExtractor.extractExpressions(plan).stream()
                        .map(Slots::asSymbols)
                        .noneMatch(EagerOperands::couldChange);
    }

    /** The number of operations in a draft's expressions. */
    static int sizeOf(PlanNode plan) {
        return Ints.saturatedCast(ExpressionExtractor.extractExpressions(plan).stream()
                .map(Slots::asSymbols)
                .filter(expression -> !(expression instanceof Reference))
                .flatMap(IrUtils::preOrder)
                .count());
    }

    private static boolean isKnown(PlanNode node) {
        return switch (node) {
            case OutputNode _, ProjectNode _, FilterNode _, SortNode _, ValuesNode _, TableScanNode _ -> true;
            case LimitNode limit -> !limit.isWithTies();
            case TableFunctionNode function ->
                function.getSources().size() == 1
                        && function.getTableArgumentProperties().getFirst().rowSemantics();
            default -> false;
        };
    }

    /**
     * @param wanted the columns of the step's pages, none of which is empty
     * @param conditions that will be applied to its rows, so that it may leave out those which fail them
     */
    Step compile(PlanNode node, List<Symbol> wanted, List<Expression> conditions) {
        return switch (node) {
            case ProjectNode project -> project(project, wanted, conditions);
            case FilterNode filter -> filter(filter, wanted, conditions);
            case SortNode sort -> sort(sort, wanted);
            case LimitNode limit -> limit(limit, wanted);
            case ValuesNode values -> values(values, wanted);
            case TableScanNode scan -> new LookupScan(scan, wanted, conditions, planner, compiler, storage);
            case TableFunctionNode function ->
                FunctionStep.of(
                        function,
                        wanted,
                        planner,
                        columns -> compile(function.getSources().getFirst(), columns, List.of()));
            default -> throw new ShortRun.TooMuch();
        };
    }

    private Step project(ProjectNode node, List<Symbol> wanted, List<Expression> conditions) {
        Function<Symbol, Expression> definition = symbol -> Slots.isSlot(symbol)
                ? symbol.toSymbolReference()
                : Slots.asSymbols(node.getAssignments().get(symbol));
        List<Expression> expressions = wanted.stream().map(definition).toList();
        List<Symbol> columns = columnsOf(List.of(), expressions);
        List<Expression> below = conditions.stream()
                .filter(condition -> SymbolsExtractor.extractUnique(condition).stream()
                        .map(definition)
                        .allMatch(Reference.class::isInstance))
                .map(condition -> ExpressionSymbolInliner.inlineSymbols(definition, condition))
                .toList();
        Step source = compile(node.getSource(), columns, below);
        if (expressions.equals(Lists.transform(columns, Symbol::toSymbolReference))) {
            return source;
        }
        BiFunction<ShortRun, Page, Page> projection = projection(expressions, columns);
        return (run, out) -> source.produce(run, page -> out.accept(projection.apply(run, page)));
    }

    private Step filter(FilterNode node, List<Symbol> wanted, List<Expression> conditions) {
        Expression predicate = Slots.asSymbols(node.getPredicate());
        List<Symbol> columns = columnsOf(wanted, List.of(predicate));
        Step source = compile(
                node.getSource(),
                columns,
                Stream.concat(conditions.stream(), IrUtils.extractConjuncts(predicate).stream())
                        .toList());
        SlottedExpression test = SlottedExpression.of(predicate, columns, compiler);
        int[] channels = channelsOf(wanted, columns);
        return (run, out) -> source.produce(run, page -> {
            Block verdicts = test.evaluate(run, page);
            int[] kept = IntStream.range(0, page.getPositionCount())
                    .filter(row -> !verdicts.isNull(row) && BooleanType.BOOLEAN.getBoolean(verdicts, row))
                    .toArray();
            if (kept.length > 0) {
                out.accept(page.getColumns(channels).copyPositions(kept, 0, kept.length));
            }
        });
    }

    private Step sort(SortNode node, List<Symbol> wanted) {
        OrderingScheme order = node.getOrderingScheme();
        List<Symbol> columns = columnsOf(wanted, Lists.transform(order.orderBy(), Symbol::toSymbolReference));
        Step source = compile(node.getSource(), columns, List.of());
        var comparator = new SimplePageWithPositionComparator(
                Lists.transform(order.orderBy(), Symbol::type),
                Lists.transform(order.orderBy(), columns::indexOf),
                order.orderingList(),
                planner.getTypeOperators());
        int[] channels = channelsOf(wanted, columns);
        return (run, out) -> run.collect(source, ROWS_MAX).stream()
                .flatMap(page -> IntStream.range(0, page.getPositionCount()).mapToObj(row -> page.getRegion(row, 1)))
                .sorted((left, right) -> comparator.compareTo(left, 0, right, 0))
                .forEachOrdered(row -> out.accept(row.getColumns(channels)));
    }

    private Step limit(LimitNode node, List<Symbol> wanted) {
        Step source = compile(node.getSource(), wanted, List.of());
        long count = node.getCount();
        return (run, out) -> {
            long left = count;
            for (Page page : run.collect(source, ROWS_MAX)) {
                if (left > 0) {
                    out.accept(page.getRegion(0, (int) Math.min(left, page.getPositionCount())));
                }
                left -= page.getPositionCount();
            }
        };
    }

    private Step values(ValuesNode node, List<Symbol> wanted) {
        int[] fields = channelsOf(wanted, node.getOutputSymbols());
        List<BiFunction<ShortRun, Page, Page>> rows = IntStream.range(0, node.getRowCount())
                .mapToObj(row -> Arrays.stream(fields)
                        .mapToObj(field -> fieldOf(node.getRows().orElseThrow().get(row), field))
                        .toList())
                .map(row -> projection(row, List.of()))
                .toList();
        List<Type> types = wanted.stream().map(Symbol::type).toList();
        return (run, out) -> {
            var all = new PageBuilder(rows.size(), types);
            for (BiFunction<ShortRun, Page, Page> row : rows) {
                Page values = row.apply(run, new Page(1));
                all.declarePosition();
                for (int channel = 0; channel < types.size(); channel++) {
                    Block value = values.getBlock(channel);
                    all.getBlockBuilder(channel)
                            .append(value.getUnderlyingValueBlock(), value.getUnderlyingValuePosition(0));
                }
            }
            if (!all.isEmpty()) {
                out.accept(all.build());
            }
        };
    }

    private static Expression fieldOf(Expression row, int field) {
        return Slots.asSymbols(
                switch (row) {
                    case Row written -> written.items().get(field);
                    case Cast cast
                    when cast.expression() instanceof Row written -> {
                        Expression item = written.items().get(field);
                        Type type = StoredType.parts(cast.type()).get(field);
                        yield item.type().equals(type) ? item : new Cast(item, type);
                    }
                    default -> new FieldReference(row, field);
                });
    }

    private BiFunction<ShortRun, Page, Page> projection(List<Expression> expressions, List<Symbol> columns) {
        List<SlottedExpression> compiled = expressions.stream()
                .map(expression -> SlottedExpression.of(expression, columns, compiler))
                .toList();
        return (run, page) -> new Page(
                page.getPositionCount(),
                compiled.stream().map(each -> each.evaluate(run, page)).toArray(Block[]::new));
    }

    private static List<Symbol> columnsOf(List<Symbol> wanted, List<Expression> expressions) {
        return Stream.concat(wanted.stream(), SymbolsExtractor.extractUnique(expressions).stream())
                .filter(symbol -> !Slots.isSlot(symbol))
                .distinct()
                .toList();
    }

    static int[] channelsOf(List<Symbol> some, List<Symbol> all) {
        return some.stream().mapToInt(all::indexOf).toArray();
    }
}
