package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Analysis.GroupingSetAnalysis;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.planner.ScopeAware;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Pivot;
import io.trino.sql.tree.Table;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;

/** Mends which columns the analyzer finds in a relation. */
public final class ScopeMends {
    private ScopeMends() {}

    @Fault(
            is = "A recursion that is named like an outer `WITH` query gets an internal error",
            cure = "Its step reads the recursion",
            test = "rules")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.visitTable")
    public static Scope preferRecursion(MethodHandle original, Object visitor, Table table, Optional<Scope> around)
            throws Throwable {
        Analysis analysis = analysisOf(visitor);
        if (!(analysis.getExpandableBaseScope(table).orElse(null) instanceof Scope anchor)) {
            return (Scope) original.invoke(visitor, table, around);
        }
        Scope rows = ((Scope.Builder) PrivateMethod.call(visitor, "scopeBuilder", around))
                .withRelationType(anchor.getRelationId(), anchor.getRelationType())
                .build();
        analysis.setRelationName(table, table.getName());
        analysis.setScope(table, rows);
        return rows;
    }

    @Fault(
            is = "`PIVOT` gives a key once for each grouping set that has it",
            cure = "It gives each key once",
            test = "rules")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.analyzeGroupingElements")
    public static GroupingSetAnalysis listKeysOnce(
            MethodHandle original, Object visitor, Node node, Object groupBy, Scope scope, Object outputs)
            throws Throwable {
        var sets = (GroupingSetAnalysis) original.invoke(visitor, node, groupBy, scope, outputs);
        if (!(node instanceof Pivot)) {
            return sets;
        }
        Analysis analysis = analysisOf(visitor);
        List<Expression> keys = sets.getOriginalExpressions().stream()
                .map(key -> ScopeAware.scopeAwareKey(key, analysis, scope))
                .distinct()
                .map(ScopeAware::getNode)
                .toList();
        return new GroupingSetAnalysis(
                keys, sets.getCubes(), sets.getRollups(), sets.getOrdinarySets(), sets.getComplexExpressions());
    }

    private static Analysis analysisOf(Object visitor) {
        return PrivateField.read(PrivateField.read(visitor, "this$0"), "analysis");
    }
}
