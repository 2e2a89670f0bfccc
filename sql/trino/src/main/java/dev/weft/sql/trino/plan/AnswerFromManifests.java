package dev.weft.sql.trino.plan;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.sql.analyzer.TypeDescriptorProvider.fromTypes;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WholeFiles;
import dev.weft.sql.tables.connector.handle.WholeFiles.Figure;
import dev.weft.sql.tables.connector.handle.WholeFiles.Kind;
import dev.weft.sql.tables.connector.handle.WholeFiles.Totals;
import io.trino.metadata.GlobalFunctionCatalog;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.function.CatalogSchemaFunctionName;
import io.trino.spi.function.OperatorType;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.Reference;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.DomainTranslator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.MergeWriterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFinishNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.ValuesNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Takes the {@link WholeFiles} out of the scan under a deletion, or under counts, minima and maxima without groups. What the manifests say of
 * those files is combined with what the plan finds in the rest, which are often none. Such a plan holds for one version of its table only.
 *
 * <p>A row filter or a mask is a node of the plan like any other, and is either understood exactly or leaves the scan as it is. Nothing
 * below a {@link BarrierNode} is changed, since the plan would show figures of rows that the view hides.
 */
record AnswerFromManifests(PlannerContext planner, StopEarly early) implements PlanOptimizer {
    private static final int SEARCHES_MAX = 4;

    private static final Map<CatalogSchemaFunctionName, Kind> KINDS = Map.of(
            GlobalFunctionCatalog.builtinFunctionName("count"), Kind.COUNT,
            GlobalFunctionCatalog.builtinFunctionName("min"), Kind.MIN,
            GlobalFunctionCatalog.builtinFunctionName("max"), Kind.MAX);

    private record Division(Totals known, PlanNode rest) {}

    @Override
    public PlanNode optimize(PlanNode node, Context context) {
        Optional<PlanNode> done = switch (node) {
            case BarrierNode _ -> Optional.of(node);
            case AggregationNode aggregation
            when aggregation.hasSingleGlobalAggregation() && aggregation.getStep() == AggregationNode.Step.SINGLE ->
                Selection.of(aggregation.getSource()).flatMap(rows -> aggregate(aggregation, rows, context));
            // Only a DELETE has this shape. An UPDATE or a MERGE has a processor below its writer.
            case TableFinishNode finish
            when finish.getSource() instanceof MergeWriterNode writer
                    && writer.getSource() instanceof ProjectNode project ->
                Selection.of(project.getSource())
                        .flatMap(rows -> divide(finish, rows, rows.handle(), List.of(), context))
                        .map(division -> deleteAndCount(division, context));
            default -> Optional.empty();
        };
        return done.orElseGet(() -> {
            List<PlanNode> sources = node.getSources().stream()
                    .map(source -> optimize(source, context))
                    .toList();
            return sources.equals(node.getSources()) ? node : node.replaceChildren(sources);
        });
    }

    private Optional<PlanNode> aggregate(AggregationNode node, Selection rows, Context context) {
        List<Figure> asked = node.getAggregations().values().stream()
                .flatMap(call -> figure(call, rows).stream())
                .toList();
        if (asked.isEmpty() || asked.size() < node.getAggregations().size()) {
            return Optional.empty();
        }
        List<Figure> figures = withContenders(asked, rows, context);
        ScanHandle scan = Figure.decidingRows(figures, rows.handle());
        return divide(node.getSource(), rows, scan, figures, context)
                .map(division -> combine(node, division, context))
                .or(() -> Optional.of(rows.scanning(scan, node)));
    }

    /** Looks among the files that would be read, such as those with deleted rows, for values that each extreme must reach. */
    private List<Figure> withContenders(List<Figure> figures, Selection rows, Context context) {
        Optional<ScanHandle> rest = wholeFiles(rows, figures, context).map(rows.handle()::without);
        long extremes =
                figures.stream().filter(figure -> figure.kind() != Kind.COUNT).count();
        if (extremes > SEARCHES_MAX || (rest.isEmpty() && extremes < figures.size())) {
            return figures;
        }
        return figures.stream()
                .map(figure -> figure.among(figure.order()
                        .flatMap(order ->
                                early.leadingValues(rows, rest.orElse(rows.handle()), 1, order, context.session()))))
                .toList();
    }

    private static Optional<Figure> figure(Aggregation call, Selection rows) {
        boolean plain = !call.isDistinct()
                && call.getFilter().isEmpty()
                && call.getMask().isEmpty()
                && call.getOrderingScheme().isEmpty()
                && call.getArguments().size() <= 1
                && call.getArguments().stream().allMatch(Reference.class::isInstance);
        return kind(call)
                .filter(_ -> plain)
                .map(kind -> new Figure(
                        kind,
                        call.getArguments().stream()
                                .findFirst()
                                .map(Symbol::from)
                                .map(rows::column),
                        Optional.empty()));
    }

    private static Optional<Kind> kind(Aggregation call) {
        return Optional.ofNullable(KINDS.get(call.getResolvedFunction().name()));
    }

    private Optional<WholeFiles> wholeFiles(Selection rows, List<Figure> figures, Context context) {
        var condition = DomainTranslator.getExtractionResult(planner, context.session(), rows.condition());
        return condition.getRemainingExpression().equals(Booleans.TRUE)
                ? Optional.of(new WholeFiles(condition.getTupleDomain().transformKeys(rows::column), figures))
                : Optional.empty();
    }

    /** @param above a chain of nodes that ends in the selection's scan */
    private Optional<Division> divide(
            PlanNode above, Selection rows, ScanHandle scan, List<Figure> figures, Context context) {
        return wholeFiles(rows, figures, context)
                .map(scan::without)
                .flatMap(rest -> planner.getMetadata()
                        .getInfo(context.session(), rows.table(new WholeFiles.Question(rest)))
                        .map(known -> new Division((Totals) known, rows.scanning(rest, above))));
    }

    /** Aggregates two rows: the one that is known, and the aggregates of the rest. */
    private PlanNode combine(AggregationNode node, Division division, Context context) {
        List<Symbol> known = new ArrayList<>();
        List<Symbol> both = new ArrayList<>();
        ImmutableListMultimap.Builder<Symbol, Symbol> inputs = ImmutableListMultimap.builder();
        Map<Symbol, Aggregation> ofRest = new LinkedHashMap<>();
        Map<Symbol, Aggregation> ofBoth = new LinkedHashMap<>();
        node.getAggregations().forEach((output, call) -> {
            Symbol rest = context.symbolAllocator().newSymbol(output);
            known.add(context.symbolAllocator().newSymbol(output));
            both.add(context.symbolAllocator().newSymbol(output));
            inputs.putAll(both.getLast(), known.getLast(), rest);
            ofRest.put(rest, call);
            ofBoth.put(output, again(call, both.getLast()));
        });
        Row row = new Row(division.known().values().stream()
                .<Expression>map(value -> new Constant(value.getType(), value.getValue()))
                .toList());
        List<PlanNode> rows = List.of(
                new ValuesNode(context.idAllocator().getNextId(), known, List.of(row)),
                AggregationNode.singleAggregation(
                        context.idAllocator().getNextId(), division.rest(), ofRest, node.getGroupingSets()));
        var union = new UnionNode(context.idAllocator().getNextId(), rows, inputs.build(), both);
        return AggregationNode.singleAggregation(node.getId(), union, ofBoth, node.getGroupingSets());
    }

    /** The aggregate that combines the results of another. */
    private Aggregation again(Aggregation call, Symbol results) {
        ResolvedFunction function = kind(call).orElseThrow() == Kind.COUNT
                ? planner.getMetadata().resolveBuiltinFunction("sum", fromTypes(BIGINT))
                : call.getResolvedFunction();
        return new Aggregation(
                function,
                List.of(results.toSymbolReference()),
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    /** The connector removes the whole files when it commits. Their rows are added here to the count of deleted ones. */
    private PlanNode deleteAndCount(Division division, Context context) {
        TableFinishNode finish = (TableFinishNode) division.rest();
        Symbol all = Iterables.getOnlyElement(finish.getOutputSymbols());
        Symbol rest = context.symbolAllocator().newSymbol(all);
        return new ProjectNode(
                context.idAllocator().getNextId(),
                new TableFinishNode(
                        finish.getId(),
                        finish.getSource(),
                        finish.getTarget(),
                        List.of(rest),
                        finish.getStatisticsAggregation(),
                        finish.getStatisticsAggregationDescriptor()),
                Assignments.of(
                        all,
                        IrExpressions.call(
                                planner.getMetadata().resolveOperator(OperatorType.ADD, List.of(BIGINT, BIGINT)),
                                rest.toSymbolReference(),
                                new Constant(BIGINT, division.known().rows()))));
    }
}
