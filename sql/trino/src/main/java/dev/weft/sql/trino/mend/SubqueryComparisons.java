package dev.weft.sql.trino.mend;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.sql.ir.Booleans.FALSE;
import static io.trino.sql.ir.Booleans.NULL_BOOLEAN;
import static io.trino.sql.ir.Booleans.TRUE;

import io.trino.metadata.Metadata;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.Type;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Array;
import io.trino.sql.ir.Case;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Reference;
import io.trino.sql.ir.Row;
import io.trino.sql.ir.WhenClause;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.iterative.Lookup;
import io.trino.sql.planner.optimizations.PlanNodeDecorrelator;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.ApplyNode.QuantifiedComparison;
import io.trino.sql.planner.plan.ApplyNode.Quantifier;
import io.trino.sql.planner.plan.AssignUniqueId;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes {@code IN}, {@code ANY} and {@code ALL} over a subquery agree with the comparisons that they stand for. Trino
 * answers them from a set of the subquery's values, or from its least and greatest. Both go wrong with NaN and with rows
 * or arrays that hold a NULL, and the second also for {@code NULL = ALL}.
 */
public record SubqueryComparisons(PlannerContext planner) implements PlanOptimizer {
    /** The buckets in which values that hold a NULL meet all values of the other side. A hash may share them harmlessly. */
    private static final Expression FOR_VAGUE_INPUT = new Constant(BIGINT, 1L);

    private static final Expression FOR_VAGUE_SUBQUERY = new Constant(BIGINT, 2L);

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return new Rewriter(
                        planner, planner.getMetadata(), context.symbolAllocator(), new PlanNodes(context.idAllocator()))
                .rewrite(plan, Set.of());
    }

    private record Rewriter(PlannerContext planner, Metadata metadata, SymbolAllocator symbols, PlanNodes nodes) {
        /** @param required the columns that must be true for a row to be kept, so that NULL and false are as good as each other */
        PlanNode rewrite(PlanNode node, Set<Symbol> required) {
            List<PlanNode> sources = new ArrayList<>();
            for (PlanNode source : node.getSources()) {
                sources.add(rewrite(source, sources.isEmpty() ? requiredOfFirstSource(node, required) : Set.of()));
            }
            PlanNode rewritten = sources.equals(node.getSources()) ? node : node.replaceChildren(sources);
            if (!(rewritten instanceof ApplyNode apply)
                    || apply.getSubqueryAssignments().size() != 1) {
                return rewritten;
            }
            Symbol result = resultOf(apply);
            return switch (apply.getSubqueryAssignments().get(result)) {
                case ApplyNode.In in -> in(apply, in, required.contains(result));
                case QuantifiedComparison comparison -> quantified(apply, comparison);
                case ApplyNode.Exists _ -> apply;
            };
        }

        private static Set<Symbol> requiredOfFirstSource(PlanNode node, Set<Symbol> required) {
            Stream<Symbol> below = switch (node) {
                case FilterNode filter ->
                    Stream.concat(
                            required.stream(),
                            IrUtils.extractConjuncts(filter.getPredicate()).stream()
                                    .filter(Reference.class::isInstance)
                                    .map(Symbol::from));
                case ProjectNode _, ApplyNode _ -> required.stream();
                case CorrelatedJoinNode join
                when join.getType() == JoinType.INNER || join.getType() == JoinType.LEFT -> required.stream();
                default -> Stream.empty();
            };
            return below.collect(Collectors.toSet());
        }

        private PlanNode in(ApplyNode apply, ApplyNode.In in, boolean onlyTrueCounts) {
            Type type = in.value().type();
            boolean correlated = !apply.getCorrelation().isEmpty();
            // With a correlation Trino compares by =, and only mistakes a comparison that is unknown for false.
            if (!Equality.canBeUnknown(type) && (correlated || !Equality.hasNaN(type))) {
                return apply;
            }
            if (onlyTrueCounts) {
                return correlated ? apply : amongValuesThatEqualThemselves(apply, in.reference());
            }
            if (Equality.hasNaN(type)) {
                return byRanks(apply, in.value(), in.reference(), 1, ApplyNode.In::new);
            }
            Expression equal = compare(ComparisonOperator.EQUAL, in.value(), in.reference());
            return correlated ? byAllPairs(apply, equal, false) : byBuckets(apply, in, equal);
        }

        private PlanNode quantified(ApplyNode apply, QuantifiedComparison comparison) {
            Type type = comparison.value().type();
            boolean all = comparison.quantifier() == Quantifier.ALL;
            ComparisonOperator operator =
                    ComparisonOperator.valueOf(comparison.operator().name());
            if (Equality.canBeUnknown(type)) {
                Expression test = compare(operator, comparison.value(), comparison.reference());
                return byAllPairs(apply, all ? IrExpressions.not(metadata, test) : test, all);
            }
            boolean greater =
                    operator == ComparisonOperator.GREATER_THAN || operator == ComparisonOperator.GREATER_THAN_OR_EQUAL;
            Function<ApplyNode, PlanNode> ranked = inner -> byRanks(
                    inner,
                    comparison.value(),
                    comparison.reference(),
                    greater ? -1 : 1,
                    (value, listed) ->
                            new QuantifiedComparison(comparison.operator(), comparison.quantifier(), value, listed));
            if (!all) {
                // The greatest of doubles or reals passes over a NaN, but that of NUMBERs is the NaN.
                return type instanceof NumberType ? ranked.apply(apply) : apply;
            }
            if (Equality.hasNaN(type)) {
                return unknownForNull(apply, comparison.value(), ranked);
            }
            return operator == ComparisonOperator.EQUAL
                    ? unknownForNull(apply, comparison.value(), inner -> inner)
                    : apply;
        }

        /** A value that is identical to one of these is also equal to it. */
        private PlanNode amongValuesThatEqualThemselves(ApplyNode apply, Symbol listed) {
            PlanNode plain = new FilterNode(
                    nodes.ids().getNextId(), apply.getSubquery(), compare(ComparisonOperator.EQUAL, listed, listed));
            return apply.replaceChildren(List.of(apply.getInput(), plain));
        }

        /** For a NULL, {@code ALL} is true if the subquery is empty, which Trino gets right, and otherwise unknown. */
        private PlanNode unknownForNull(ApplyNode apply, Symbol value, Function<ApplyNode, PlanNode> plan) {
            Symbol result = resultOf(apply);
            Symbol trinos = symbols.newSymbol("all", BOOLEAN);
            ApplyNode inner = another(
                    apply,
                    apply.getInput(),
                    apply.getSubquery(),
                    trinos,
                    apply.getSubqueryAssignments().get(result));
            return nodes.projected(
                    plan.apply(inner),
                    apply.getInput().getOutputSymbols(),
                    result,
                    IrUtils.or(
                            trinos.toSymbolReference(),
                            IrUtils.and(new IsNull(value.toSymbolReference()), NULL_BOOLEAN)));
        }

        /**
         * Compares pairs of a rank and a number in place of the numbers. Only NaN has a rank other than zero, and on the
         * two sides its ranks are opposite, so that no comparison with it holds.
         */
        private PlanNode byRanks(
                ApplyNode apply,
                Symbol value,
                Symbol listed,
                long rankOfNaN,
                BiFunction<Symbol, Symbol, ApplyNode.SetExpression> comparison) {
            Expression left = ranked(value, rankOfNaN);
            Symbol rankedValue = symbols.newSymbol("ranked", left.type());
            Symbol rankedListed = symbols.newSymbol("ranked", left.type());
            Symbol result = resultOf(apply);
            ApplyNode ranked = another(
                    apply,
                    nodes.with(apply.getInput(), rankedValue, left),
                    nodes.projected(apply.getSubquery(), List.of(), rankedListed, ranked(listed, -rankOfNaN)),
                    result,
                    comparison.apply(rankedValue, rankedListed));
            return nodes.projected(ranked, apply.getInput().getOutputSymbols(), result, result.toSymbolReference());
        }

        private Expression ranked(Symbol number, long rankOfNaN) {
            Expression value = number.toSymbolReference();
            Expression noRank = new Constant(BIGINT, 0L);
            Expression zero = new Cast(noRank, number.type());
            Expression isNumber = compare(ComparisonOperator.EQUAL, number, number);
            Expression ordinary = new Row(List.of(noRank, value));
            return new Case(
                    List.of(
                            // The two zeros are equal, but rows that hold them may be ordered.
                            new WhenClause(
                                    IrExpressions.comparison(metadata, ComparisonOperator.EQUAL, value, zero),
                                    new Row(List.of(noRank, zero))),
                            new WhenClause(isNumber, ordinary),
                            new WhenClause(new IsNull(value), IrExpressions.constantNull(ordinary.type()))),
                    new Row(List.of(new Constant(BIGINT, rankOfNaN), zero)));
        }

        /** Tests each row against each of the subquery's. */
        private PlanNode byAllPairs(ApplyNode apply, Expression test, boolean negated) {
            Symbol id = symbols.newSymbol("unique", BIGINT);
            return new PlanNodeDecorrelator(planner, symbols, Lookup.noLookup())
                    .decorrelateFilters(apply.getSubquery(), apply.getCorrelation())
                    .map(subquery -> any(
                            apply,
                            id,
                            new Pairs(
                                    numbered(apply, id),
                                    subquery.getNode(),
                                    List.of(),
                                    subquery.getCorrelatedPredicates().orElse(TRUE)),
                            test,
                            negated))
                    .orElseGet(() -> byLateralAggregation(apply, test, negated));
        }

        /** Trino can plan this over an {@code UNNEST} of the row's own array. Otherwise it says that it is unsupported. */
        private PlanNode byLateralAggregation(ApplyNode apply, Expression test, boolean negated) {
            Symbol holds = symbols.newSymbol("holds", BOOLEAN);
            Symbol unknown = symbols.newSymbol("unknown", BOOLEAN);
            PlanNode tested = nodes.with(
                    nodes.with(apply.getSubquery(), holds, test), unknown, new IsNull(holds.toSymbolReference()));
            Symbol anyHolds = symbols.newSymbol("any_holds", BOOLEAN);
            Symbol anyUnknown = symbols.newSymbol("any_unknown", BOOLEAN);
            Map<Symbol, Aggregation> aggregates = new LinkedHashMap<>();
            aggregates.put(anyHolds, aggregate("bool_or", holds));
            aggregates.put(anyUnknown, aggregate("bool_or", unknown));
            Set<Symbol> used = SymbolsExtractor.extractUnique(test);
            List<Symbol> columns = apply.getInput().getOutputSymbols();
            PlanNode lateral = new CorrelatedJoinNode(
                    apply.getId(),
                    apply.getInput(),
                    nodes.grouped(tested, List.of(), aggregates),
                    columns.stream()
                            .filter(column -> used.contains(column)
                                    || apply.getCorrelation().contains(column))
                            .toList(),
                    JoinType.INNER,
                    TRUE,
                    apply.getOriginSubquery());
            return nodes.projected(lateral, columns, resultOf(apply), answer(anyHolds, anyUnknown, negated));
        }

        private static Expression answer(Symbol holds, Symbol unknownOtherwise, boolean negated) {
            return new Case(
                    List.of(
                            new WhenClause(holds.toSymbolReference(), negated ? FALSE : TRUE),
                            new WhenClause(unknownOtherwise.toSymbolReference(), NULL_BOOLEAN)),
                    negated ? TRUE : FALSE);
        }

        /** Two values without NULLs need to meet only if their hashes are equal. */
        private PlanNode byBuckets(ApplyNode apply, ApplyNode.In in, Expression equal) {
            Symbol id = symbols.newSymbol("unique", BIGINT);
            Symbol left = symbols.newSymbol("bucket", BIGINT);
            Symbol right = symbols.newSymbol("bucket", BIGINT);
            PlanNode input =
                    inBuckets(numbered(apply, id), in.value(), left, FOR_VAGUE_SUBQUERY, List.of(FOR_VAGUE_INPUT));
            PlanNode listed = inBuckets(
                    nodes.grouped(apply.getSubquery(), List.of(in.reference()), Map.of()),
                    in.reference(),
                    right,
                    FOR_VAGUE_INPUT,
                    List.of(FOR_VAGUE_INPUT, FOR_VAGUE_SUBQUERY));
            return any(
                    apply,
                    id,
                    new Pairs(input, listed, List.of(new JoinNode.EquiJoinClause(left, right)), TRUE),
                    equal,
                    false);
        }

        /** Puts a value without NULLs into the bucket of its hash and one other, and any other value into the given ones. */
        private PlanNode inBuckets(
                PlanNode source, Symbol value, Symbol bucket, Expression besideHash, List<Expression> ifVague) {
            Expression buckets = IrExpressions.ifExpression(
                    IrExpressions.not(metadata, call(OperatorType.INDETERMINATE, value)),
                    new Array(BIGINT, List.of(call(OperatorType.HASH_CODE, value), besideHash)),
                    new Array(BIGINT, ifVague));
            Symbol array = symbols.newSymbol("buckets", buckets.type());
            return nodes.unnested(nodes.with(source, array, buckets), array, bucket);
        }

        private record Pairs(PlanNode input, PlanNode listed, List<JoinNode.EquiJoinClause> keys, Expression filter) {}

        /** True for a row if the test is true for one of its pairs, else NULL if it is NULL for one, and else false. */
        private PlanNode any(ApplyNode apply, Symbol id, Pairs pairs, Expression test, boolean negated) {
            Symbol paired = symbols.newSymbol("paired", BOOLEAN);
            Symbol holds = symbols.newSymbol("holds", BOOLEAN);
            PlanNode notFalse = nodes.leftJoin(
                    pairs.input(),
                    nodes.with(pairs.listed(), paired, TRUE),
                    pairs.keys(),
                    Optional.of(IrUtils.and(pairs.filter(), new Coalesce(test, TRUE))));

            Symbol anyHolds = symbols.newSymbol("any_holds", BOOLEAN);
            Symbol anyPaired = symbols.newSymbol("any_paired", BOOLEAN);
            Map<Symbol, Aggregation> aggregates = new LinkedHashMap<>();
            aggregates.put(anyHolds, aggregate("bool_or", holds));
            aggregates.put(anyPaired, aggregate("bool_or", paired));
            List<Symbol> keys = new ArrayList<>(List.of(id));
            Assignments.Builder columns = Assignments.builder();
            for (Symbol column : apply.getInput().getOutputSymbols()) {
                if (column.type().isComparable()) {
                    keys.add(column);
                    columns.putIdentity(column);
                } else {
                    Symbol carried = symbols.newSymbol(column);
                    aggregates.put(carried, aggregate("any_value", column));
                    columns.put(column, carried.toSymbolReference());
                }
            }
            columns.put(resultOf(apply), answer(anyHolds, anyPaired, negated));
            return new ProjectNode(
                    apply.getId(), nodes.grouped(nodes.with(notFalse, holds, test), keys, aggregates), columns.build());
        }

        private PlanNode numbered(ApplyNode apply, Symbol id) {
            return new AssignUniqueId(nodes.ids().getNextId(), apply.getInput(), id);
        }

        private Expression compare(ComparisonOperator operator, Symbol left, Symbol right) {
            return IrExpressions.comparison(metadata, operator, left.toSymbolReference(), right.toSymbolReference());
        }

        private Expression call(OperatorType operator, Symbol value) {
            return IrExpressions.call(
                    metadata.resolveOperator(operator, List.of(value.type())), value.toSymbolReference());
        }

        private Aggregation aggregate(String function, Symbol argument) {
            return PlanNodes.call(metadata, function, argument);
        }

        private static ApplyNode another(
                ApplyNode apply, PlanNode input, PlanNode subquery, Symbol result, ApplyNode.SetExpression comparison) {
            return new ApplyNode(
                    apply.getId(),
                    input,
                    subquery,
                    Map.of(result, comparison),
                    apply.getCorrelation(),
                    apply.getOriginSubquery());
        }

        private static Symbol resultOf(ApplyNode apply) {
            return apply.getSubqueryAssignments().keySet().iterator().next();
        }
    }
}
