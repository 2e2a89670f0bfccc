package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.sql.analyzer.SemanticExceptions.semanticException;
import static java.util.stream.Collectors.toSet;

import com.google.common.graph.Traverser;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.planner.ScopeAware;
import io.trino.sql.planner.TranslationMap;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.MatchPredicate;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.QuantifiedComparisonPredicate;
import io.trino.sql.tree.UniquePredicate;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Mends the planning of row patterns. */
public final class PatternMends {
    private PatternMends() {}

    /** A definition or measure sees only the inputs that it names, so its other parts cannot be read from columns that were computed before. */
    @Fault(
            is =
                    "A window's `DEFINE` or `MEASURES` gets an internal error if it repeats a constant or expression of the window or of a function over it. So do `ALL`, `ANY`, `MATCH` and `UNIQUE` in any row pattern",
            cure = "It computes that part itself. Those four are refused",
            test = "windows")
    @Mend("sql/planner/RelationPlanner.planPatternRecognitionExpression")
    public static Object computeOwnParts(
            MethodHandle original,
            Object planner,
            TranslationMap translations,
            Map<?, ?> subsets,
            String name,
            Expression whole)
            throws Throwable {
        Analysis analysis = translations.getAnalysis();
        Set<NodeRef<Node>> inputs = analysis.getPatternInputsAnalysis(whole).stream()
                .map(input -> NodeRef.<Node>of(input.expression()))
                .collect(toSet());
        Traverser<Node> downToInputs =
                Traverser.forTree(node -> inputs.contains(NodeRef.of(node)) ? List.of() : node.getChildren());
        var computed = new HashMap<>(translations.getMappings());
        for (Node node : downToInputs.depthFirstPreOrder(whole)) {
            if (node instanceof QuantifiedComparisonPredicate
                    || node instanceof MatchPredicate
                    || node instanceof UniquePredicate) {
                throw semanticException(
                        NOT_SUPPORTED,
                        node,
                        "A row pattern cannot use ALL, ANY, MATCH or UNIQUE. Compute that as a column of its input");
            }
            if (node instanceof Expression part && analysis.isAnalyzed(part) && !inputs.contains(NodeRef.of(node))) {
                computed.remove(ScopeAware.scopeAwareKey(part, analysis, translations.getScope()));
            }
        }
        TranslationMap own = translations
                .withNewMappings(computed, translations.getFieldSymbols())
                .withAdditionalPredicateMappings(translations.getPredicateMappings());
        return original.invoke(planner, own, subsets, name, whole);
    }
}
