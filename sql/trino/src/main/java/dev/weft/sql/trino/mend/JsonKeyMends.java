package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.ResolvedField;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.TranslationMap;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.LambdaExpression;
import io.trino.sql.tree.NodeRef;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Objects;

/** Mends the places that do not expect a key of JSON to be written as {@code j.key} or {@code j.key.bigint()}. */
public final class JsonKeyMends {
    private JsonKeyMends() {}

    @Fault(
            is = "`j.key` gets an internal error if `j` is a lambda's argument",
            cure = "It reads that argument",
            test = "unusual")
    @Mend("sql/planner/TranslationMap.resolveSimplifiedAccessorColumn")
    public static Object findArgument(MethodHandle original, TranslationMap translations, ResolvedField json)
            throws Throwable {
        if (json.getScope().getRelationId().getSourceNode().orElse(null) instanceof LambdaExpression lambda) {
            Map<NodeRef<?>, Symbol> arguments = PrivateField.read(translations, "lambdaArguments");
            return Objects.requireNonNull(
                            arguments.get(NodeRef.of(lambda.getArguments().get(json.getRelationFieldIndex()))))
                    .toSymbolReference();
        }
        return original.invoke(translations, json);
    }

    /** The caller asks only whether the function is an aggregate. */
    @Fault(
            is = "`j.key.bigint()` gets an internal error with `GROUP BY AUTO`",
            cure = "It counts as a scalar function",
            test = "unusual")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.getResolvedFunction")
    public static Object functionOf(MethodHandle original, Object visitor, FunctionCall call) throws Throwable {
        Analysis analysis = PrivateField.read(PrivateField.read(visitor, "this$0"), "analysis");
        var accessor = analysis.getJsonSimplifiedAccessor(call);
        return accessor.isPresent() ? accessor.get().inputFunction() : original.invoke(visitor, call);
    }
}
