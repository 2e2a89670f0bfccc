package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.trino.matching.Captures;
import io.trino.spi.type.RowType;
import io.trino.sql.PlannerContext;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Analysis.OperandAndPredicate;
import io.trino.sql.analyzer.RelationType;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.iterative.Rule;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.EnforceSingleRowNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.MatchPredicate;
import io.trino.sql.tree.NodeRef;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/** Mends the planning of scalar subqueries and of {@code MATCH}. */
public final class SubqueryMends {
    private static final ScopedValue<MatchPredicate> MATCH = ScopedValue.newInstance();

    private SubqueryMends() {}

    /** The rule makes a left join in the place of the step that gives a row of NULLs for none, so what lay above that step must lie above the join. */
    @Fault(
            is = "In a `LATERAL` without `FROM`, all that stands around a scalar subquery without a match is NULL",
            cure = "It is computed after the join",
            test = "rules")
    @Mend("sql/planner/iterative/rule/TransformCorrelatedScalarSubquery.apply")
    public static Rule.Result computeAfterPadding(
            MethodHandle original, Object rule, CorrelatedJoinNode join, Captures captures, Rule.Context context)
            throws Throwable {
        Deque<ProjectNode> projections = new ArrayDeque<>();
        PlanNode row = context.getLookup().resolve(join.getSubquery());
        while (row instanceof ProjectNode projection) {
            projections.push(projection);
            row = context.getLookup().resolve(projection.getSource());
        }
        if (!(row instanceof EnforceSingleRowNode) || projections.stream().allMatch(SubqueryMends::onlyPassesOn)) {
            return (Rule.Result) original.invoke(rule, join, captures, context);
        }
        var bare = (CorrelatedJoinNode) join.replaceChildren(List.of(join.getInput(), row));
        PlanNode result = ((Rule.Result) original.invoke(rule, bare, captures, context))
                .transformedPlan()
                .orElseThrow();
        for (ProjectNode projection : projections) {
            result = new ProjectNode(
                    context.getIdAllocator().getNextId(),
                    result,
                    Assignments.builder()
                            .putIdentities(join.getInput().getOutputSymbols())
                            .putAll(projection.getAssignments())
                            .build());
        }
        return Rule.Result.ofPlanNode(result);
    }

    private static boolean onlyPassesOn(ProjectNode projection) {
        List<Symbol> columns = projection.getSource().getOutputSymbols();
        return projection.getAssignments().assignments().values().stream()
                .allMatch(value -> value instanceof Reference && columns.contains(Symbol.from(value)));
    }

    /** A correlated subquery of several columns is NULL without a match, and not a row of NULLs. So its row is made before the padding. */
    @Fault.SameAs("SubqueryMends.computeAfterPadding")
    @Mend("sql/planner/SubqueryPlanner.appendCorrelatedJoin")
    public static Object padWholeRow(
            MethodHandle original,
            Object planner,
            Object outer,
            PlanNode subquery,
            Object query,
            Object type,
            Object condition,
            Object mappings)
            throws Throwable {
        PlanNode padded = subquery;
        if (subquery instanceof ProjectNode row
                && row.getSource() instanceof EnforceSingleRowNode single
                && isCorrelated(single)) {
            padded = new EnforceSingleRowNode(single.getId(), row.replaceChildren(single.getSources()));
        }
        return original.invoke(planner, outer, padded, query, type, condition, mappings);
    }

    /** With any query around it: within a {@code LATERAL}, the nearest has no columns. */
    private static boolean isCorrelated(PlanNode subquery) {
        return !SymbolsExtractor.extractOutputSymbols(subquery).containsAll(SymbolsExtractor.extractUnique(subquery));
    }

    @Fault(
            is = "`MATCH` cuts or rounds a value to the type of its subquery's column",
            cure = "The column is widened first",
            test = "rules")
    @Mend("sql/planner/SubqueryPlanner.planMatchPredicate")
    public static Object matchInCommonType(
            MethodHandle original, Object planner, Object outer, Object equalPredicates, Object subqueries)
            throws Throwable {
        var match = (OperandAndPredicate) PrivateMethod.call(equalPredicates, "getRepresentative");
        return ScopedValue.where(MATCH, (MatchPredicate) match.predicate())
                .call(() -> original.invoke(planner, outer, equalPredicates, subqueries));
    }

    @Fault.SameAs("SubqueryMends.matchInCommonType")
    @Mend("sql/planner/SubqueryPlanner.planSubquery")
    public static Object widenMatchedColumns(MethodHandle original, Object planner, Expression subquery, Object outer)
            throws Throwable {
        Object plan = original.invoke(planner, subquery, outer);
        if (MATCH.isBound() && NodeRef.of(MATCH.get().getSubquery()).equals(NodeRef.of(subquery))) {
            Analysis analysis = PrivateField.read(planner, "analysis");
            if (analysis.getPredicateCoercions(MATCH.get())
                            .getSubqueryCoercion()
                            .orElse(null)
                    instanceof RowType common) {
                widen(plan, common, planner);
            }
        }
        return plan;
    }

    private static void widen(Object plan, RowType common, Object planner) throws Throwable {
        PlannerContext context = PrivateField.read(planner, "plannerContext");
        SymbolAllocator symbols = PrivateField.read(planner, "symbolAllocator");
        var nodes = new PlanNodes(PrivateField.<PlanNodeIdAllocator>read(planner, "idAllocator"));
        var fields = (RelationType) PrivateMethod.call(plan, "getDescriptor");
        PlanNode root = PrivateField.read(plan, "root");
        List<Symbol> columns = new ArrayList<>(PrivateField.<List<Symbol>>read(plan, "fieldMappings"));
        Iterator<RowType.Field> types = common.getFields().iterator();
        for (int i = 0; i < columns.size(); i++) {
            if (!fields.getFieldByIndex(i).isHidden()) {
                Symbol wide = symbols.newSymbol("wide", types.next().getType());
                Reference narrow = columns.set(i, wide).toSymbolReference();
                root = nodes.with(root, wide, IrExpressions.cast(context.getTypeManager(), narrow, wide.type()));
            }
        }
        PrivateField.of(plan.getClass(), "root").set(plan, root);
        PrivateField.of(plan.getClass(), "fieldMappings").set(plan, List.copyOf(columns));
    }
}
