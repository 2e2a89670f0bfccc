package dev.weft.sql.trino.mend;

import static io.trino.sql.planner.DeterminismEvaluator.isDeterministic;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.trino.Session;
import io.trino.spi.type.BooleanType;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.ExpressionTreeUtils;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Case;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.Logical;
import io.trino.sql.planner.DeterminismEvaluator;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.iterative.Lookup;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.LogicalExpression;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.NotExpression;
import io.trino.sql.util.AstUtils;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps each <i>draw</i>, a call of a function such as {@code random()}, to one value for each row that it is written for. Trino's rules
 * would repeat a draw, take two for one, or move one to where the rows are others.
 */
public final class DrawMends {
    private DrawMends() {}

    /** The rule tests "not true" as {@code x IS NULL OR NOT x}. */
    @Fault(
            is = "A filter with a `CASE`, a `NULLIF`, a cast, `year` or `date_trunc` draws its `random()` twice",
            cure = "It is drawn once. The mends of the rules for `year`, `date_trunc` and ranges see to that too",
            test = "chance")
    @Mend("sql/planner/iterative/rule/SimplifyFilterPredicate.isFalseOrNullPredicate")
    public static Expression testOnce(MethodHandle original, Object rule, Expression condition) throws Throwable {
        var nullOrFalse = (Logical) original.invoke(rule, condition);
        return isDeterministic(condition)
                ? nullOrFalse
                : new Coalesce(nullOrFalse.terms().getLast(), Booleans.TRUE);
    }

    @Fault.SameAs("DrawMends.testOnce")
    @Mend("sql/planner/iterative/rule/UnwrapCastInComparison$Visitor.tryUnwrapCast")
    public static Object keepCastOfDraw(
            MethodHandle original, Object rule, ComparisonOperator operator, Expression left, Expression right)
            throws Throwable {
        return isDeterministic(left) ? original.invoke(rule, operator, left, right) : Optional.empty();
    }

    /** The rule makes one list of the comparisons that begin alike. */
    @Fault(
            is = "Two draws that are spelled alike become one, in an `OR` or in a branch of a `CASE`",
            cure = "The rules skip such an expression",
            test = "chance")
    @Mend("sql/planner/iterative/rule/NormalizeOrExpressionRewriter$Visitor.rewriteLogical")
    public static Expression keepDrawsApart(
            MethodHandle original, Object rule, Logical logical, Void context, ExpressionTreeRewriter<Void> tree)
            throws Throwable {
        return logical.operator() == Logical.Operator.OR && !isDeterministic(logical)
                ? tree.defaultRewrite(logical, null)
                : (Expression) original.invoke(rule, logical, null, tree);
    }

    @Fault.SameAs("DrawMends.keepDrawsApart")
    @Mend("sql/ir/optimizer/rule/ExtractCommonConjunctFromCase.apply")
    public static Object keepDrawsOfBranch(
            MethodHandle original, Object rule, Expression expression, Session session, Object symbols, Object bindings)
            throws Throwable {
        return expression instanceof Case && !isDeterministic(expression)
                ? Optional.empty()
                : original.invoke(rule, expression, session, symbols, bindings);
    }

    /** The planner computes each side of a comparison below the join. It does not look inside a double negation, which is removed later. */
    @Fault(
            is = "A comparison in a join's condition is drawn once for each row of one side",
            cure = "It is drawn for each pair",
            test = "chance")
    @Mend("sql/planner/RelationPlanner.planJoin")
    public static Object drawForEachPair(
            MethodHandle original,
            Object planner,
            io.trino.sql.tree.Expression condition,
            Join.Type type,
            Object scope,
            Object left,
            Object right,
            Object subqueries)
            throws Throwable {
        Analysis analysis = PrivateField.read(planner, "analysis");
        if (condition == null || !draws(condition, analysis)) {
            return original.invoke(planner, condition, type, scope, left, right, subqueries);
        }
        NodeLocation place = condition.getLocation().orElseGet(() -> new NodeLocation(1, 1));
        var guarded = AstUtils.extractConjuncts(condition).stream()
                .map(part -> draws(part, analysis) ? not(not(part, place, analysis), place, analysis) : part)
                .reduce((first, second) ->
                        new LogicalExpression(place, LogicalExpression.Operator.AND, List.of(first, second)))
                .orElseThrow();
        return original.invoke(planner, guarded, type, scope, left, right, subqueries);
    }

    private static NotExpression not(io.trino.sql.tree.Expression condition, NodeLocation place, Analysis analysis) {
        var negation = new NotExpression(place, condition);
        analysis.addTypes(Map.of(NodeRef.of(negation), BooleanType.BOOLEAN));
        return negation;
    }

    private static boolean draws(Node condition, Analysis analysis) {
        return ExpressionTreeUtils.extractExpressions(List.of(condition), FunctionCall.class).stream()
                .flatMap(call -> analysis.getResolvedFunction(call).stream())
                .anyMatch(function -> !function.deterministic());
    }

    /** To avoid a cross join, Trino takes several joins apart, and puts all their conditions on top. */
    @Fault(
            is = "A join's condition is drawn after later joins, for each of their rows",
            cure = "Such a join stays whole while the others are reordered",
            test = "chance")
    @Mend("sql/planner/optimizations/joins/JoinGraph$Builder.visitJoin")
    public static Object keepJoinWhole(MethodHandle original, Object graphs, JoinNode join, Object context)
            throws Throwable {
        return hasDraws(join)
                ? PrivateMethod.call(graphs, "visitPlan", join, context)
                : original.invoke(graphs, join, context);
    }

    @Fault.SameAs("DrawMends.keepJoinWhole")
    @Mend("sql/planner/optimizations/joins/JoinGraph$Builder.visitFilter")
    public static Object keepFilterInPlace(MethodHandle original, Object graphs, FilterNode filter, Object context)
            throws Throwable {
        return hasDraws(filter)
                ? PrivateMethod.call(graphs, "visitPlan", filter, context)
                : original.invoke(graphs, filter, context);
    }

    @Fault(
            is = "Two distinct aggregates over an attached table each read it, and see two samples",
            cure = "Rows that depend on chance are read once",
            test = "`IcebergFiltersTest`")
    @Mend("sql/planner/iterative/rule/DistinctAggregationStrategyChooser.isAggregationSourceSupportedForSubqueries")
    public static boolean canReadTwice(
            MethodHandle original, Object chooser, PlanNode source, Session session, Lookup lookup) throws Throwable {
        return (boolean) original.invoke(chooser, source, session, lookup)
                && !PlanNodeSearcher.searchFrom(source, lookup)
                        .where(DrawMends::hasDraws)
                        .matches();
    }

    static boolean hasDraws(PlanNode node) {
        return !ExpressionExtractor.extractExpressionsNonRecursive(node).stream()
                .allMatch(DeterminismEvaluator::isDeterministic);
    }
}
