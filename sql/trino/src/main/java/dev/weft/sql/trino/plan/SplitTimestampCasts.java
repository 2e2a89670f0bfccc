package dev.weft.sql.trino.plan;

import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.iterative.Rule;
import io.trino.sql.planner.iterative.rule.ExpressionRewriteRuleSet;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import java.util.Set;
import java.util.function.Function;

/**
 * Rounds a timestamp of more than six digits first, and gives it a zone second. Trino 483 takes a cast that does both for
 * one that loses nothing, and then a comparison with it can pass no row, or all of them: trinodb/trino#30496.
 */
final class SplitTimestampCasts implements PlanOptimizer {
    private final PlanOptimizer rewriting;

    SplitTimestampCasts(Function<Set<Rule<?>>, PlanOptimizer> applying) {
        rewriting = applying.apply(new ExpressionRewriteRuleSet(
                        (expression, _) -> ExpressionTreeRewriter.rewriteWith(new Splitter(), expression))
                .rules());
    }

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        boolean needed = ExpressionExtractor.extractExpressions(plan).stream()
                .flatMap(IrUtils::preOrder)
                .anyMatch(SplitTimestampCasts::roundsAndZones);
        return needed ? rewriting.optimize(plan, context) : plan;
    }

    private static boolean roundsAndZones(Expression expression) {
        return expression instanceof Cast cast
                && cast.expression().type() instanceof TimestampType from
                && cast.type() instanceof TimestampWithTimeZoneType to
                && !from.isShort()
                && to.getPrecision() < from.getPrecision();
    }

    private static final class Splitter extends ExpressionRewriter<Void> {
        @Override
        public Expression rewriteCast(Cast original, Void context, ExpressionTreeRewriter<Void> tree) {
            Cast cast = tree.defaultRewrite(original, context);
            if (!roundsAndZones(cast)) {
                return cast;
            }
            int digits = ((TimestampWithTimeZoneType) cast.type()).getPrecision();
            return new Cast(new Cast(cast.expression(), TimestampType.createTimestampType(digits)), cast.type());
        }
    }
}
