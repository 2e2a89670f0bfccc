package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.sql.PlannerContext;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.ExpressionAnalysis;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.ir.Array;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.TranslationMap;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Values;
import io.trino.sql.util.AstUtils;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Optional;

/** Trino accepts a subquery in {@code VALUES}, but never plans it. */
public final class ValuesMends {
    private ValuesMends() {}

    @Fault.SameAs("ValuesMends.planSubqueries")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.visitValues")
    public static Object recordSubqueries(MethodHandle original, Object visitor, Values values, Optional<?> outer)
            throws Throwable {
        for (Expression row : rowsWithSubqueries(values)) {
            Analysis analysis = PrivateField.read(PrivateField.read(visitor, "this$0"), "analysis");
            Object scope = PrivateMethod.call(visitor, "createScope", outer);
            analysis.recordSubqueries(
                    values, (ExpressionAnalysis) PrivateMethod.call(visitor, "analyzeExpression", row, scope));
        }
        return original.invoke(visitor, values, outer);
    }

    @Fault(
            is = "A subquery in `VALUES` gets an internal error",
            cure = "The rows are computed as an array, which is unnested",
            test = "unusual")
    @Mend("sql/planner/RelationPlanner.visitValues")
    public static Object planSubqueries(MethodHandle original, Object planner, Values values, Object context)
            throws Throwable {
        List<Expression> asking = rowsWithSubqueries(values);
        if (asking.isEmpty()) {
            return original.invoke(planner, values, context);
        }
        Analysis analysis = PrivateField.read(planner, "analysis");
        PlannerContext engine = PrivateField.read(planner, "plannerContext");
        SymbolAllocator symbols = PrivateField.read(planner, "symbolAllocator");
        Scope scope = analysis.getScope(values);
        Object answers = PrivateMethod.call(
                PrivateField.read(planner, "subqueryPlanner"),
                "handleSubqueries",
                PrivateMethod.call(planner, "planSingleEmptyRow", scope.getOuterQueryParent()),
                asking,
                analysis.getSubqueries(values));
        var translations = (TranslationMap) PrivateMethod.call(answers, "getTranslations");
        List<Symbol> columns = scope.getRelationType().getVisibleFields().stream()
                .map(symbols::newSymbol)
                .toList();
        var rows = values.getRows().stream()
                .map(row -> {
                    var value = translations.rewrite(row);
                    if (analysis.getCoercion(row) instanceof Type common) {
                        value = IrExpressions.cast(engine.getTypeManager(), value, common);
                    }
                    return analysis.getType(row) instanceof RowType ? value : new Row(List.of(value));
                })
                .toList();
        PlanNode root = unnested(
                new Array(rows.getFirst().type(), rows),
                (PlanNode) PrivateMethod.call(answers, "getRoot"),
                columns,
                symbols,
                PrivateField.read(planner, "idAllocator"));
        Constructor<?> plan = original.type()
                .returnType()
                .getDeclaredConstructor(PlanNode.class, Scope.class, List.class, Optional.class);
        plan.setAccessible(true);
        return plan.newInstance(root, scope, columns, PrivateField.read(planner, "outerContext"));
    }

    private static PlanNode unnested(
            Array rows, PlanNode source, List<Symbol> columns, SymbolAllocator symbols, PlanNodeIdAllocator ids) {
        Symbol array = symbols.newSymbol("rows", rows.type());
        return new UnnestNode(
                ids.getNextId(),
                new ProjectNode(ids.getNextId(), source, Assignments.of(array, rows)),
                List.of(),
                List.of(new UnnestNode.Mapping(array, columns)),
                Optional.empty(),
                JoinType.INNER);
    }

    private static List<Expression> rowsWithSubqueries(Values values) {
        return values.getRows().stream()
                .filter(row -> AstUtils.preOrder(row).anyMatch(Query.class::isInstance))
                .toList();
    }
}
