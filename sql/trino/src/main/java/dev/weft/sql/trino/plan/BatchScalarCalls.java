package dev.weft.sql.trino.plan;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.weft.sql.trino.mend.ScalarCall;
import io.trino.spi.TrinoException;
import io.trino.spi.function.table.TableArgument;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.DeterminismEvaluator;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableFunctionNode.PassThroughColumn;
import io.trino.sql.planner.plan.TableFunctionNode.PassThroughSpecification;
import io.trino.sql.planner.plan.TableFunctionNode.TableArgumentProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Replaces each {@link ScalarCall} by its table function, beneath the node that made the call. So both forms have one plan, and
 * whatever follows knows only the table function.
 */
record BatchScalarCalls() implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        Map<Expression, Row> results = new HashMap<>();
        return PlanRewrite.bottomUp(plan, node -> {
            if (ExpressionExtractor.extractExpressionsNonRecursive(node).stream()
                    .noneMatch(BatchScalarCalls::hasCall)) {
                return node;
            }
            return switch (node) {
                case ProjectNode project -> new Batching(project.getSource(), results, context).rewrite(project);
                case FilterNode filter -> new Batching(filter.getSource(), results, context).rewrite(filter);
                default -> throw misplaced("VALUES or in the condition of an outer join");
            };
        });
    }

    private static boolean hasCall(Expression expression) {
        return IrUtils.preOrder(expression).anyMatch(part -> ScalarCall.of(part).isPresent());
    }

    private static TrinoException misplaced(String place) {
        return new TrinoException(
                NOT_SUPPORTED,
                "A model cannot be called in %s; call it in the select list of a subquery".formatted(place));
    }

    /** Stacks the functions that one node calls onto its source. */
    private static final class Batching extends ExpressionRewriter<Context> {
        /** The calls that have been planned, so that one which is written twice is made once. */
        private final Map<Expression, Row> results;

        private final Context context;
        private PlanNode source;

        Batching(PlanNode source, Map<Expression, Row> results, Context context) {
            this.source = source;
            this.results = results;
            this.context = context;
        }

        PlanNode rewrite(ProjectNode project) {
            Assignments.Builder columns = Assignments.builder();
            project.getAssignments().forEach((column, value) -> columns.put(column, withoutCalls(value)));
            return new ProjectNode(project.getId(), source, columns.build());
        }

        /**
         * The other conditions come first, since they may be there to keep out rows on which the call would fail. One that refers to an
         * outer query does not, since Trino could not lift it through the function.
         */
        PlanNode rewrite(FilterNode filter) {
            List<Expression> early = new ArrayList<>();
            List<Expression> late = new ArrayList<>();
            for (Expression condition : IrUtils.extractConjuncts(filter.getPredicate())) {
                boolean isOwn = source.getOutputSymbols().containsAll(SymbolsExtractor.extractUnique(condition));
                (isOwn && !hasCall(condition) ? early : late).add(condition);
            }
            source = new FilterNode(context.idAllocator().getNextId(), source, IrUtils.combineConjuncts(early));
            Expression rest = withoutCalls(IrUtils.combineConjuncts(late));
            return new FilterNode(filter.getId(), source, rest);
        }

        private Expression withoutCalls(Expression expression) {
            return ExpressionTreeRewriter.rewriteWith(this, expression, context);
        }

        @Override
        public Expression rewriteLambda(Lambda lambda, Context unused, ExpressionTreeRewriter<Context> tree) {
            if (hasCall(lambda.body())) {
                throw misplaced("a lambda or in TRY");
            }
            return lambda;
        }

        @Override
        public Expression rewriteCall(Call written, Context unused, ExpressionTreeRewriter<Context> tree) {
            Call call = tree.defaultRewrite(written, context);
            Optional<ScalarCall> function = ScalarCall.of(written);
            if (function.isEmpty()) {
                return call;
            }
            Row result = results.get(call);
            if (result == null
                    || !DeterminismEvaluator.isDeterministic(call)
                    || !source.getOutputSymbols().containsAll(SymbolsExtractor.extractUnique(result))) {
                result = stack(function.get(), call.arguments().getFirst());
                results.put(call, result);
            }
            return result;
        }

        private Row stack(ScalarCall function, Expression input) {
            List<PassThroughColumn> passed = source.getOutputSymbols().stream()
                    .map(column -> new PassThroughColumn(column, false))
                    .toList();
            Expression row = input instanceof Row
                    ? input
                    : compute(List.of(input)).getFirst().toSymbolReference();
            List<Symbol> required = compute(function.required().stream()
                    .map(field ->
                            row instanceof Row listed ? listed.items().get(field) : new FieldReference(row, field))
                    .toList());
            List<Symbol> outputs = function.result().getFields().stream()
                    .map(field ->
                            context.symbolAllocator().newSymbol(field.getName().orElseThrow(), field.getType()))
                    .toList();
            String argument =
                    Iterables.getOnlyElement(Maps.filterValues(function.arguments(), TableArgument.class::isInstance)
                            .keySet());
            source = new TableFunctionNode(
                    context.idAllocator().getNextId(),
                    function.name(),
                    function.handle().catalogHandle(),
                    function.arguments(),
                    outputs,
                    List.of(source),
                    List.of(new TableArgumentProperties(
                            argument,
                            true,
                            true,
                            new PassThroughSpecification(true, passed),
                            required,
                            Optional.empty())),
                    List.of(),
                    function.handle());
            return new Row(
                    outputs.stream().<Expression>map(Symbol::toSymbolReference).toList(), function.result());
        }

        private List<Symbol> compute(List<Expression> values) {
            List<Symbol> columns =
                    values.stream().map(context.symbolAllocator()::newSymbol).toList();
            Assignments.Builder all = Assignments.builder().putIdentities(source.getOutputSymbols());
            Streams.forEachPair(columns.stream(), values.stream(), all::put);
            source = new ProjectNode(context.idAllocator().getNextId(), source, all.build());
            return columns;
        }
    }
}
