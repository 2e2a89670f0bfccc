package dev.weft.sql.trino.plan;

import com.google.common.collect.Sets;
import dev.weft.sql.trino.mend.UseMark;
import io.trino.metadata.Metadata;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.PlanNode;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Gives each outer row its own draws of {@code random()} and its like in a correlated subquery. Trino would compute the subquery once, and
 * join it. So the part that draws is planned above that join, as {@link PairedRows}.
 *
 * <p>A {@code WITH} query, a view or a subquery that refers to no outer row has one result, wherever it is used.
 */
record DrawForEachOuterRow(Metadata metadata) implements PlanOptimizer {
    /** This comes before columns are pruned, which can leave a subquery without its reference to the outer row. */
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        PlanNode node = hasDrawingSubquery(plan, Set.of()) ? PairedRows.inPlaceOf(plan, metadata, context) : plan;
        List<PlanNode> sources = node.getSources().stream()
                .map(source -> optimize(source, context))
                .toList();
        return sources.equals(node.getSources()) ? node : node.replaceChildren(sources);
    }

    /** Whether a part of a subquery draws anew for each outer row. */
    static boolean draws(PlanNode node, Set<Symbol> outer) {
        if (SharedUse.at(node).isPresent() || (UseMark.at(node).isPresent() && !refersTo(node, outer))) {
            return false;
        }
        if (node instanceof ApplyNode || node instanceof CorrelatedJoinNode) {
            return drawsItself(node) || draws(node.getSources().getFirst(), outer) || hasDrawingSubquery(node, outer);
        }
        return drawsItself(node) || node.getSources().stream().anyMatch(source -> draws(source, outer));
    }

    private static boolean drawsItself(PlanNode node) {
        return ExpressionExtractor.extractExpressionsNonRecursive(node).stream()
                .anyMatch(RefuseNondeterminism::hasChance);
    }

    private static boolean hasDrawingSubquery(PlanNode node, Set<Symbol> furtherOut) {
        List<Symbol> correlation = switch (node) {
            case ApplyNode apply -> apply.getCorrelation();
            case CorrelatedJoinNode join -> join.getCorrelation();
            default -> null;
        };
        if (correlation == null) {
            return false;
        }
        Set<Symbol> outer = Sets.union(furtherOut, Set.copyOf(correlation));
        PlanNode subquery = node.getSources().getLast();
        return refersTo(subquery, outer) && draws(subquery, outer);
    }

    static boolean refersTo(PlanNode node, Set<Symbol> outer) {
        return !Collections.disjoint(SymbolsExtractor.extractUnique(node), outer);
    }
}
