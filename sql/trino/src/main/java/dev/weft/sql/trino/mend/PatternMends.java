package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.sql.analyzer.SemanticExceptions.semanticException;
import static java.util.stream.Collectors.toSet;

import com.google.common.graph.Traverser;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.operator.window.matcher.ArrayView;
import io.trino.operator.window.pattern.LogicalIndexNavigation;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.planner.ScopeAware;
import io.trino.sql.planner.TranslationMap;
import io.trino.sql.planner.plan.PatternRecognitionNode;
import io.trino.sql.planner.plan.RowsPerMatch;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.MatchPredicate;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.QuantifiedComparisonPredicate;
import io.trino.sql.tree.UniquePredicate;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Mends the planning and matching of row patterns. */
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

    @Fault(
            is = "Over a window with a `PATTERN`, an aggregate loses its `DISTINCT` and its `ORDER BY`",
            cure = "They are refused, as they are in `MEASURES`",
            test = "windows")
    @Mend("sql/planner/QueryPlanner.planPatternRecognition")
    public static Object refuseDistinctAndOrder(
            MethodHandle original,
            Object planner,
            Object input,
            List<FunctionCall> calls,
            Object window,
            Object coercions,
            Object frameEnd)
            throws Throwable {
        for (FunctionCall call : calls) {
            if (call.isDistinct() || call.getOrderBy().isPresent()) {
                throw semanticException(
                        NOT_SUPPORTED,
                        call,
                        "An aggregate over a window with a PATTERN cannot have DISTINCT or ORDER BY. Collect the values with array_agg, and sort them or remove repeats afterwards");
            }
        }
        return original.invoke(planner, input, calls, window, coercions, frameEnd);
    }

    /** Only a window gives each of its rows once, so only there does a second pattern see what the first did. */
    @Fault(
            is = "A `MATCH_RECOGNIZE` over an equal one is not run",
            cure = "Only the patterns of windows are merged",
            test = "windows")
    @Mend("sql/planner/iterative/rule/MergePatternRecognitionNodes.patternRecognitionSpecificationsMatch")
    public static boolean mergeOnlyWindows(
            MethodHandle original, PatternRecognitionNode outer, PatternRecognitionNode inner) throws Throwable {
        return inner.getRowsPerMatch() == RowsPerMatch.WINDOW && (boolean) original.invokeExact(outer, inner);
    }

    /**
     * The matcher drops one of two attempts that agree in all that this lists, so it must list all that a later row can ask for. A
     * label so many rows from one that is yet to come is one of the last, and the n-th row of a kind depends on how many there are by now.
     */
    @Fault(
            is =
                    "A row pattern misses matches if a definition has `PREV` or `NEXT` of a `CLASSIFIER`, or `FIRST` with an offset",
            cure = "Attempts are also told apart by their last labels, and by those counts",
            test = "windows")
    @Mend("operator/window/matcher/ThreadEquivalence.allPositionsToCompare")
    public static List<LogicalIndexNavigation> tellAttemptsApart(MethodHandle original, LogicalIndexNavigation step)
            throws Throwable {
        List<LogicalIndexNavigation> compared = new ArrayList<>();
        ((List<?>) original.invokeExact(step)).forEach(each -> compared.add((LogicalIndexNavigation) each));
        for (int back = 0; back < Math.abs(step.getPhysicalOffset()); back++) {
            compared.add(new LogicalIndexNavigation(Set.of(), true, true, back, 0));
        }
        if (!step.isLast() && !step.getLabels().isEmpty()) {
            for (int offset = 0; offset <= step.getLogicalOffset(); offset++) {
                compared.add(new Reached(step.getLabels(), offset, 0));
                compared.add(new Reached(step.getLabels(), offset, step.getPhysicalOffset()));
            }
        }
        return compared;
    }

    /** Tells only whether an attempt has such a row. To tell attempts apart by its place would multiply them. */
    private static final class Reached extends LogicalIndexNavigation {
        Reached(Set<Integer> labels, int logicalOffset, int physicalOffset) {
            super(labels, false, true, logicalOffset, physicalOffset);
        }

        @Override
        public int resolvePosition(int row, ArrayView labels, int searchStart, int searchEnd, int patternStart) {
            return Math.min(0, super.resolvePosition(row, labels, searchStart, searchEnd, patternStart));
        }
    }
}
