package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.sql.analyzer.SemanticExceptions.semanticException;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.trino.Session;
import io.trino.SystemSessionProperties;
import io.trino.matching.Captures;
import io.trino.spi.type.CharType;
import io.trino.spi.type.RowType;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.iterative.Rule;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.ChildReplacer;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.EnforceSingleRowNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.MarkDistinctNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SimplePlanRewriter.RewriteContext;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.AstVisitor;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JoinOn;
import io.trino.sql.tree.JoinUsing;
import io.trino.sql.tree.JsonTable;
import io.trino.sql.tree.Lateral;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.Unnest;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Mends the rules by which Trino rearranges joins and aggregations. */
public final class PlanMends {
    private PlanMends() {}

    /**
     * An aggregation without keys gives a row even for no input, and below a join that row would find partners. One
     * with keys merges twins, which the join's condition may tell apart, and has it drawn for whole groups.
     */
    @Fault(
            is =
                    "An aggregation without keys below a join invents a row, and one with keys merges equal values that the join's condition tells apart",
            cure = "It stays above the join",
            test = "joins, groups")
    @Mend("sql/planner/iterative/rule/PushPartialAggregationThroughJoin.getPushedAggregation")
    public static Optional<?> pushOnlyGroupsBelowJoin(
            MethodHandle original,
            Object rule,
            AggregationNode aggregation,
            JoinNode join,
            PlanNode side,
            Rule.Context context)
            throws Throwable {
        Optional<?> pushed = (Optional<?>) original.invoke(rule, aggregation, join, side, context);
        Set<Symbol> tested = SymbolsExtractor.extractUnique(join.getFilter().orElse(Booleans.TRUE));
        return pushed.filter(node -> {
            List<Symbol> keys = ((AggregationNode) node).getGroupingKeys();
            return !keys.isEmpty()
                    && !DrawMends.hasDraws(join)
                    && keys.stream().noneMatch(key -> Equality.hasTwins(key.type()) && tested.contains(key));
        });
    }

    /** The same below an outer join, where the aggregation's keys are the join's. */
    @Fault.SameAs("PlanMends.pushOnlyGroupsBelowJoin")
    @Mend("sql/planner/iterative/rule/PushAggregationThroughOuterJoin.apply")
    public static Rule.Result pushOnlyGroupsBelowOuterJoin(
            MethodHandle original, Object rule, AggregationNode aggregation, Captures captures, Rule.Context context)
            throws Throwable {
        JoinNode join = (JoinNode) context.getLookup().resolve(aggregation.getSource());
        return join.getCriteria().isEmpty()
                ? Rule.Result.empty()
                : (Rule.Result) original.invoke(rule, aggregation, captures, context);
    }

    /**
     * The rule makes a projection, over a distinct, over a left join. That computes the subquery's columns also for the
     * rows without a match, so we mark the matches and give the others NULL.
     */
    @Fault(
            is = "`LEFT JOIN LATERAL` computes values for a row without a match",
            cure = "Matches are marked, and other rows get NULL",
            test = "joins")
    @Mend("sql/planner/iterative/rule/TransformCorrelatedDistinctAggregationWithProjection.apply")
    public static Rule.Result projectOnlyMatches(
            MethodHandle original, Object rule, CorrelatedJoinNode lateral, Captures captures, Rule.Context context)
            throws Throwable {
        Rule.Result result = (Rule.Result) original.invoke(rule, lateral, captures, context);
        if (result.isEmpty()) {
            return result;
        }
        ProjectNode projection = (ProjectNode) result.transformedPlan().orElseThrow();
        AggregationNode distinct = (AggregationNode) projection.getSource();
        JoinNode join = (JoinNode) distinct.getSource();
        var nodes = new PlanNodes(context.getIdAllocator());
        Symbol matched = context.getSymbolAllocator().newSymbol("matched", BOOLEAN);
        List<Symbol> keys = new ArrayList<>(distinct.getGroupingKeys());
        keys.add(matched);
        PlanNode marked = nodes.leftJoin(
                join.getLeft(), nodes.with(join.getRight(), matched, Booleans.TRUE), List.of(), join.getFilter());
        Assignments.Builder columns = Assignments.builder();
        projection
                .getAssignments()
                .forEach((column, value) -> columns.put(
                        column,
                        lateral.getInput().getOutputSymbols().contains(column)
                                ? value
                                : IrExpressions.ifExpression(matched.toSymbolReference(), value)));
        return Rule.Result.ofPlanNode(
                new ProjectNode(projection.getId(), nodes.grouped(marked, keys, Map.of()), columns.build()));
    }

    /**
     * Trino takes a column of a subquery that merely repeats one of the outer query for that very column. But where the
     * subquery has no row, its columns are NULL. A cast to its own type keeps such a column apart, and is removed later.
     */
    @Fault(
            is = "An outer column that a lateral subquery repeats keeps its value for a row without a match",
            cure = "The two columns are kept apart",
            test = "joins")
    @Mend("sql/planner/optimizations/UnaliasSymbolReferences$Visitor.visitCorrelatedJoin")
    public static Object keepRepeatedColumnsApart(
            MethodHandle original, Object visitor, CorrelatedJoinNode lateral, Object context) throws Throwable {
        PlanNode subquery = lateral.getSubquery();
        PlanNode apart =
                withOwnColumns(subquery, Set.copyOf(subquery.getOutputSymbols()), lateral.getType() != JoinType.INNER);
        return original.invoke(
                visitor, (CorrelatedJoinNode) lateral.replaceChildren(List.of(lateral.getInput(), apart)), context);
    }

    /** @param padded whether NULLs take the place of the node's rows if it has none */
    private static PlanNode withOwnColumns(PlanNode node, Set<Symbol> results, boolean padded) {
        if (node.getSources().size() != 1) {
            return node;
        }
        PlanNode source = node.getSources().getFirst();
        if (!(node instanceof ProjectNode projection)) {
            PlanNode apart = withOwnColumns(source, results, padded || node instanceof EnforceSingleRowNode);
            return apart == source ? node : node.replaceChildren(List.of(apart));
        }
        Set<Symbol> passedOn = new HashSet<>();
        Assignments.Builder columns = Assignments.builder();
        projection.getAssignments().forEach((column, value) -> {
            boolean repeats = results.contains(column) && value instanceof Reference;
            boolean isOuter = repeats && !source.getOutputSymbols().contains(Symbol.from(value));
            if (repeats && !isOuter) {
                passedOn.add(Symbol.from(value));
            }
            columns.put(column, padded && isOuter ? new Cast(value, value.type()) : value);
        });
        return new ProjectNode(projection.getId(), withOwnColumns(source, passedOn, padded), columns.build());
    }

    /** A subquery that repeats an outer column leaves that column twice among the outputs of the joins above it. */
    @Fault(
            is = "A subquery such as `(SELECT t.k)` gets an internal error beside two others",
            cure = "Each side of a join gives each column once",
            test = "unusual")
    @Mend("sql/planner/optimizations/PredicatePushDown$Rewriter.visitJoin")
    public static Object joinDistinctColumns(MethodHandle original, Object rewriter, JoinNode join, Object context)
            throws Throwable {
        List<PlanNode> sides = new ArrayList<>();
        for (PlanNode side : join.getSources()) {
            Set<Symbol> columns = new LinkedHashSet<>(side.getOutputSymbols());
            sides.add(
                    columns.size() == side.getOutputSymbols().size()
                            ? side
                            : new ProjectNode(
                                    PrivateField.<PlanNodeIdAllocator>read(rewriter, "idAllocator")
                                            .getNextId(),
                                    side,
                                    Assignments.identity(columns)));
        }
        return original.invoke(rewriter, (JoinNode) ChildReplacer.replaceChildren(join, sides), context);
    }

    /** The rule drops a side of one row whose columns are not used. In a full join with a condition, that row may stay without a match. */
    @Fault(
            is = "A `FULL JOIN` with a side of one row, whose columns are not used, loses that row if it has no match",
            cure = "The rule skips a full join that has a condition",
            test = "joins")
    @Mend("sql/planner/iterative/rule/ReplaceRedundantJoinWithSource.apply")
    public static Rule.Result keepConditionalFullJoin(
            MethodHandle original, Object rule, JoinNode join, Captures captures, Rule.Context context)
            throws Throwable {
        return join.getType() == JoinType.FULL && join.getFilter().isPresent()
                ? Rule.Result.empty()
                : (Rule.Result) original.invoke(rule, join, captures, context);
    }

    /**
     * Trino pairs each left row with the rows of a {@code LATERAL}, an {@code UNNEST} or a {@code JSON_TABLE}, and so cannot
     * tell which of those have no match. In a right or full join they may not use the left row, so a plain join will do.
     */
    @Fault(
            is =
                    "A `RIGHT` or `FULL JOIN` with a `LATERAL`, an `UNNEST` or a `JSON_TABLE` loses or repeats the right side's rows",
            cure = "It is planned as a plain join",
            test = "joins")
    @Mend("sql/planner/RelationPlanner.visitJoin")
    public static Object joinRightSideOnce(MethodHandle original, Object planner, Join join, Void context)
            throws Throwable {
        boolean keepsRightRows = join.getType() == Join.Type.RIGHT || join.getType() == Join.Type.FULL;
        if (!keepsRightRows || !(join.getCriteria().orElse(null) instanceof JoinOn)) {
            return original.invoke(planner, join, context);
        }
        Analysis analysis =
                PrivateField.<Analysis>of(planner.getClass(), "analysis").get(planner);
        takeOutOfLeftSidesScope(join.getRight(), analysis.getScope(join), analysis);
        AstVisitor<?, ?> relations = (AstVisitor<?, ?>) planner;
        return PrivateMethod.call(
                planner,
                "planJoin",
                analysis.getJoinCriteria(join),
                join.getType(),
                analysis.getScope(join),
                relations.process(join.getLeft()),
                relations.process(join.getRight()),
                analysis.getSubqueries(join));
    }

    /** Trino has no plan for a {@code LATERAL} with {@code USING}, and fails inside before it can say so. */
    @Fault(
            is = "`JOIN LATERAL ... USING`, which is not supported, gives an internal error",
            cure = "The error says to write `ON`",
            test = "joins")
    @Mend("sql/planner/RelationPlanner.planCorrelatedJoin")
    public static Object refuseLateralUsing(
            MethodHandle original, Object planner, Join join, Object left, Lateral lateral) throws Throwable {
        if (join.getCriteria().orElse(null) instanceof JoinUsing) {
            throw semanticException(
                    NOT_SUPPORTED, lateral, "A LATERAL cannot be joined with USING; write the condition with ON");
        }
        return original.invoke(planner, join, left, lateral);
    }

    private static void takeOutOfLeftSidesScope(Relation right, Scope ofJoin, Analysis analysis) {
        List<Relation> aliased = new ArrayList<>(List.of(right));
        while (aliased.getLast() instanceof AliasedRelation alias) {
            aliased.add(alias.getRelation());
        }
        Relation named = aliased.getLast();
        if (named instanceof Lateral || named instanceof Unnest || named instanceof JsonTable) {
            for (Relation relation : aliased) {
                Scope own = analysis.getScope(relation);
                analysis.setScope(
                        relation,
                        Scope.builder()
                                .like(ofJoin)
                                .withRelationType(own.getRelationId(), own.getRelationType())
                                .build());
            }
        }
    }

    /**
     * A {@code MERGE} may change a row only once. Trino marks the pairs of a row and a clause, so it lets two clauses change one
     * row, and refuses a row that two source rows leave alone. We mark by whether the clause is one for matched rows, which is NULL
     * if none applies. The row's id would not do by itself, since an inserted row can have the same.
     */
    @Fault(
            is =
                    "A `MERGE` doubles a row that two source rows reach through different clauses, and fails for a row that two of them leave alone",
            cure = "It fails just if two clauses, or one twice, would change a row",
            test = "`tables/changes.sql`")
    @Mend("sql/planner/QueryPlanner.createMergePipeline")
    public static Object changeEachRowOnce(
            MethodHandle original,
            Object planner,
            Table table,
            Object target,
            PlanNode rows,
            Symbol rowId,
            Symbol change)
            throws Throwable {
        if (!(rows instanceof FilterNode check && check.getSource() instanceof MarkDistinctNode marking)) {
            return original.invoke(planner, table, target, rows, rowId, change);
        }
        Symbol matched = PrivateField.<SymbolAllocator>of(planner.getClass(), "symbolAllocator")
                .get(planner)
                .newSymbol("matched", BOOLEAN);
        var nodes = new PlanNodes(PrivateField.<PlanNodeIdAllocator>of(planner.getClass(), "idAllocator")
                .get(planner));
        // A change ends in this flag, its operation and its clause's number.
        int flag = ((RowType) change.type()).getFields().size() - 3;
        PlanNode marked = new MarkDistinctNode(
                marking.getId(),
                nodes.with(marking.getSource(), matched, new FieldReference(change.toSymbolReference(), flag)),
                marking.getMarkerSymbol(),
                List.of(marking.getDistinctSymbols().getFirst(), matched));
        PlanNode checked = new FilterNode(
                check.getId(),
                marked,
                IrExpressions.ifExpression(
                        new IsNull(matched.toSymbolReference()), Booleans.TRUE, check.getPredicate()));
        return original.invoke(planner, table, target, checked, rowId, change);
    }

    /** Under a {@code LIMIT}, a grouping without aggregates becomes a {@code DISTINCT}, which has no row for the total of no rows. */
    @Fault(
            is = "Under a `LIMIT`, a `ROLLUP` without aggregates has no total of no rows",
            cure = "The limit stays above it",
            test = "groups")
    @Mend("sql/planner/optimizations/LimitPushDown$Rewriter.visitAggregation")
    public static PlanNode limitAboveTotals(
            MethodHandle original, Object pusher, AggregationNode aggregation, RewriteContext<?> limit)
            throws Throwable {
        return (PlanNode)
                (aggregation.hasEmptyGroupingSet()
                        ? PrivateMethod.call(pusher, "visitPlan", aggregation, limit)
                        : original.invoke(pusher, aggregation, limit));
    }

    /** A limit with ties sorts its rows itself, so another limit must neither take its place nor move below it. */
    @Fault(
            is = "Under a `LIMIT`, `FETCH ... WITH TIES` takes any rows instead of the first",
            cure = "The limit stays above it",
            test = "groups")
    @Mend("sql/planner/optimizations/LimitPushDown$Rewriter.visitLimit")
    public static PlanNode limitAboveTies(
            MethodHandle original, Object pusher, LimitNode inner, RewriteContext<?> outer) throws Throwable {
        return (PlanNode)
                (inner.isWithTies()
                        ? PrivateMethod.call(pusher, "visitPlan", inner, outer)
                        : original.invoke(pusher, inner, outer));
    }

    @Fault.SameAs("PlanMends.limitAboveTies")
    @Mend("sql/planner/iterative/rule/MergeLimits.apply")
    public static Rule.Result mergeOnlyPlainLimits(
            MethodHandle original, Object rule, LimitNode outer, Captures captures, Rule.Context context)
            throws Throwable {
        return ((LimitNode) context.getLookup().resolve(outer.getSource())).isWithTies()
                ? Rule.Result.empty()
                : (Rule.Result) original.invoke(rule, outer, captures, context);
    }

    /** Ties would be chosen among the rows that the offset skips, and in another order than the one that it counts in. */
    @Fault(
            is = "Around a subquery with an `OFFSET`, `FETCH ... WITH TIES` takes other rows",
            cure = "The ties stay above it",
            test = "groups")
    @Mend("sql/planner/iterative/rule/PushLimitThroughOffset.apply")
    public static Rule.Result keepTiesAboveOffset(
            MethodHandle original, Object rule, LimitNode limit, Captures captures, Rule.Context context)
            throws Throwable {
        return limit.isWithTies() ? Rule.Result.empty() : (Rule.Result) original.invoke(rule, limit, captures, context);
    }

    /**
     * Trino leaves the order of a result to its limit with ties. But it drops a limit that takes all rows, and shares out
     * the rows of any other among threads. So we sort them afterwards, except in a subquery, where no order can be seen.
     */
    @Fault(
            is = "The rows of `ORDER BY ... FETCH ... WITH TIES` come in any order",
            cure = "They are sorted afterwards",
            test = "groups")
    @Mend("sql/planner/QueryPlanner.limit")
    public static Object sortAfterTies(
            MethodHandle original, Object planner, Object source, Optional<?> limit, Optional<?> order)
            throws Throwable {
        Object plan = original.invoke(planner, source, limit, order);
        if (plan == source
                || !(PrivateMethod.call(plan, "getRoot") instanceof LimitNode ties && ties.isWithTies())
                || PrivateField.<Optional<?>>of(planner.getClass(), "outerContext")
                        .get(planner)
                        .isPresent()) {
            return plan;
        }
        PlanNodeIdAllocator ids = PrivateField.<PlanNodeIdAllocator>of(planner.getClass(), "idAllocator")
                .get(planner);
        return PrivateMethod.call(
                plan,
                "withNewRoot",
                new SortNode(
                        ids.getNextId(), ties, ties.getTiesResolvingScheme().orElseThrow(), false));
    }

    /** The distinct aggregates would be computed apart and joined by their keys, which loses a key that is NULL or NaN. */
    @Fault(
            is = "Two distinct aggregates over an attached table lose the group whose key is NULL or NaN",
            cure = "Only those without keys are computed apart",
            test = "`OtherPeoplesFilesTest`")
    @Mend(
            "sql/planner/iterative/rule/MultipleDistinctAggregationsToSubqueries.isAggregationCandidateForSplittingToSubqueries")
    public static boolean canComputeApart(MethodHandle original, AggregationNode aggregation) throws Throwable {
        return aggregation.getGroupingKeys().isEmpty() && (boolean) original.invoke(aggregation);
    }

    /** The rule takes each argument of an aggregate for a column, and fails for a lambda. */
    @Fault(
            is = "`reduce_agg` fails beside a distinct aggregate",
            cure = "The rule skips aggregates with lambdas",
            test = "groups")
    @Mend("sql/planner/iterative/rule/OptimizeMixedDistinctAggregations.canUsePreAggregate")
    public static boolean canGroupByArguments(MethodHandle original, AggregationNode aggregation) throws Throwable {
        return (boolean) original.invoke(aggregation)
                && aggregation.getAggregations().values().stream()
                        .flatMap(aggregate -> aggregate.getArguments().stream())
                        .allMatch(Reference.class::isInstance);
    }

    /** A subquery that groups by a column of the outer query cannot become a join this way. Trino fails a check instead of saying so. */
    @Fault(
            is = "A lateral `DISTINCT` of an outer column fails a check",
            cure = "It is refused as other unsupported correlations are",
            test = "joins")
    @Mend("sql/planner/optimizations/PlanNodeDecorrelator$DecorrelatingVisitor.visitAggregation")
    public static Optional<?> decorrelateGroups(
            MethodHandle original, Object visitor, AggregationNode aggregation, Void context) throws Throwable {
        List<Symbol> outer =
                PrivateField.<List<Symbol>>of(visitor.getClass(), "correlation").get(visitor);
        return aggregation.getGroupingKeys().stream().anyMatch(outer::contains)
                ? Optional.empty()
                : EqualityMends.unlessTwinsMerge((Optional<?>) original.invoke(visitor, aggregation, context));
    }

    /** The keys of a join would be turned into values of CHAR as if the cast to VARCHAR padded, but it trims. And a range of arrays or rows may end in one that holds a NULL or a NaN. A type without an order has no ranges at all. */
    @Fault(
            is = "A join of `CHAR` to `VARCHAR`, or of arrays or rows that hold a NULL or a NaN, loses rows",
            cure = "The keys of such a join filter no scan",
            test = "joins")
    @Mend("sql/planner/iterative/rule/RemoveUnsupportedDynamicFilters$Rewriter.isSupportedDynamicFilterExpression")
    public static boolean canFilterByKeys(MethodHandle original, Object rewriter, Expression key) throws Throwable {
        return !(key instanceof Cast cast && cast.expression().type() instanceof CharType)
                && !Equality.canBeUnknown(key.type())
                && key.type().isOrderable()
                && (boolean) original.invoke(rewriter, key);
    }

    /** A client may set the most partitions below the fewest, which the planner takes for an internal error. */
    @Fault(
            is = "A low `max_hash_partition_count` fails a check",
            cure = "The fewest partitions are at most the most",
            test = "lambdas")
    @Mend("SystemSessionProperties.getMinHashPartitionCount")
    public static int fewestPartitions(MethodHandle original, Session session) throws Throwable {
        return Math.min((int) original.invoke(session), SystemSessionProperties.getMaxHashPartitionCount(session));
    }

    @Fault.SameAs("PlanMends.fewestPartitions")
    @Mend("SystemSessionProperties.getMinHashPartitionCountForWrite")
    public static int fewestPartitionsOfWrite(MethodHandle original, Session session) throws Throwable {
        return fewestPartitions(original, session);
    }
}
