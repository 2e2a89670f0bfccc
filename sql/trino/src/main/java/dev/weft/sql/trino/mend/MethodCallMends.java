package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.ResolvedField;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.LambdaExpression;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.util.AstUtils;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** {@code s.length()} and {@code j.key.bigint()} are parsed as functions with long names, so no walk of the syntax comes to their columns. */
public final class MethodCallMends {
    /** A catalog, a schema and the function. */
    private static final int NAME_PARTS_MAX = 3;

    private MethodCallMends() {}

    @Fault(
            is = "`t.j.key.bigint()` is refused as too long a name for a function, while aggregates are looked for",
            cure = "It is no aggregate",
            test = "`UnusualStatementsTest`")
    @Mend("metadata/FunctionResolver.isFunctionKind")
    public static boolean isOfKind(
            MethodHandle original, Object resolver, Object session, QualifiedName name, Object kind, Object access)
            throws Throwable {
        return name.getParts().size() <= NAME_PARTS_MAX
                && (boolean) original.invoke(resolver, session, name, kind, access);
    }

    @Fault(
            is =
                    "`s.length()` does not count as a use of `s`, so a subquery that may not use it gets an internal error",
            cure = "It counts",
            test = "lookalikes")
    @Mend("sql/analyzer/ScopeReferenceExtractor.getReferencesToScope")
    public static Stream<?> referencesTo(MethodHandle original, Node node, Analysis analysis, Scope scope)
            throws Throwable {
        Stream<Identifier> receivers = AstUtils.preOrder(node)
                .flatMap(part -> receiverOf(part, analysis).stream())
                .filter(receiver -> columnOf(receiver, analysis)
                        .filter(column -> column.getFieldId().getRelationId().equals(scope.getRelationId()))
                        .isPresent());
        return Stream.concat((Stream<?>) original.invoke(node, analysis, scope), receivers);
    }

    /** Trino asks this only to refuse methods, and {@code MATCH_NUMBER} in a window's pattern. */
    @Fault(
            is = "`s.length()` is refused in a window's `PARTITION BY`, `ORDER BY` and frame",
            cure = "It is refused only in a row pattern",
            test = "`UnusualStatementsTest`")
    @Mend("sql/analyzer/ExpressionAnalyzer$Context.isInWindow")
    public static boolean isInPatternOfWindow(MethodHandle original, Object context) throws Throwable {
        return (boolean) original.invoke(context) && (boolean) PrivateMethod.call(context, "isPatternRecognition");
    }

    static Optional<Identifier> receiverOf(Node node, Analysis analysis) {
        return node instanceof FunctionCall call ? analysis.getMethodCallReceiver(call) : Optional.empty();
    }

    /** The column whose method a node calls, or whose keys it looks up. A lambda's argument is none. */
    static Optional<ResolvedField> columnBehind(Node node, Analysis analysis) {
        if (!(node instanceof Expression expression)) {
            return Optional.empty();
        }
        return analysis.getJsonSimplifiedAccessor(expression)
                .map(accessor -> accessor.column())
                .filter(column -> column.getScope()
                        .getRelationId()
                        .getSourceNode()
                        .filter(LambdaExpression.class::isInstance)
                        .isEmpty())
                .or(() -> receiverOf(node, analysis).flatMap(receiver -> columnOf(receiver, analysis)))
                .map(column -> selectedAs(column, analysis).orElse(column));
    }

    /** {@code ORDER BY} sees the result's columns. One that only repeats a column of the source is that column. */
    private static Optional<ResolvedField> selectedAs(ResolvedField column, Analysis analysis) {
        return column.getScope()
                .getRelationId()
                .getSourceNode()
                .filter(QuerySpecification.class::isInstance)
                .map(analysis::getSelectExpressions)
                .flatMap(items -> items.stream()
                        .flatMap(item -> item.getUnfoldedExpressions().orElse(List.of(item.getExpression())).stream())
                        .skip(column.getRelationFieldIndex())
                        .findFirst())
                .flatMap(item -> columnOf(item, analysis));
    }

    private static Optional<ResolvedField> columnOf(Expression name, Analysis analysis) {
        return Optional.ofNullable(analysis.getColumnReferenceFields().get(NodeRef.of(name)));
    }
}
