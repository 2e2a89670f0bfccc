package dev.weft.sql.trino.plan;

import static io.trino.sql.planner.DeterminismEvaluator.isDeterministic;
import static io.trino.sql.planner.ExpressionSymbolInliner.inlineSymbols;
import static io.trino.sql.planner.plan.TopNRankingNode.RankingType.ROW_NUMBER;

import dev.weft.sql.trino.mend.Equality;
import io.trino.spi.connector.SortOrder;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrExpressions.Comparison;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.plan.AssignUniqueId;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TopNRankingNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A join of which each left row keeps its best candidate, where a search can find that. The <i>moment</i> is the first key of the
 * candidates' order, and the conditions read nothing else of a candidate.
 *
 * @param order the candidates' order, with the best first, by expressions over the right side
 * @param limits comparisons that hold for all worse candidates, if they hold for one
 * @param checks conditions that hold for all better candidates, if they hold for one
 */
record NearestShape(
        JoinNode join, SequencedMap<Expression, SortOrder> order, List<Bound> limits, List<Expression> checks) {
    private static final Set<String> NUMBERS = Set.of("tinyint", "smallint", "integer", "bigint", "real", "double");

    /** A comparison of the moment, through casts that keep its order, with a value of the left row. */
    record Bound(UnaryOperator<Expression> cast, ComparisonOperator operator, Expression value) {
        boolean isUpper() {
            return operator == ComparisonOperator.LESS_THAN || operator == ComparisonOperator.LESS_THAN_OR_EQUAL;
        }
    }

    static Optional<NearestShape> of(TopNRankingNode ranking, ZoneId zone) {
        if (ranking.getRankingType() != ROW_NUMBER || ranking.getMaxRankingPerPartition() != 1) {
            return Optional.empty();
        }
        List<Symbol> sortKeys = ranking.getOrderingScheme().orderBy();
        List<Expression> keys =
                sortKeys.stream().<Expression>map(Symbol::toSymbolReference).toList();
        PlanNode node = ranking.getSource();
        while (node instanceof ProjectNode project) {
            Map<Symbol, Expression> columns = project.getAssignments().assignments();
            keys = keys.stream()
                    .map(key -> inlineSymbols(name -> columns.getOrDefault(name, name.toSymbolReference()), key))
                    .toList();
            node = project.getSource();
        }
        List<Expression> conditions = new ArrayList<>();
        // An inner join without keys has its condition above it.
        if (node instanceof FilterNode filter && filter.getSource() instanceof JoinNode pairs && pairs.isCrossJoin()) {
            conditions.addAll(IrUtils.extractConjuncts(filter.getPredicate()));
            node = pairs;
        }
        if (!(node instanceof JoinNode join
                && (join.getType() == JoinType.INNER || join.getType() == JoinType.LEFT)
                && BreakTies.belowProjections(join.getLeft()) instanceof AssignUniqueId rows
                && ranking.getPartitionBy().equals(List.of(rows.getIdColumn()))
                && join.getCriteria().stream()
                        .allMatch(key -> groupsAsItJoins(key.getRight().type()))
                && keys.stream().allMatch(key -> isOf(join.getRight(), key))
                && isScalar(keys.getFirst().type()))) {
            return Optional.empty();
        }
        join.getFilter().map(IrUtils::extractConjuncts).ifPresent(conditions::addAll);
        SequencedMap<Expression, SortOrder> order = new LinkedHashMap<>();
        for (int key = 0; key < keys.size(); key++) {
            order.putIfAbsent(keys.get(key), ranking.getOrderingScheme().ordering(sortKeys.get(key)));
        }
        var shape = new NearestShape(join, order, new ArrayList<>(), new ArrayList<>());
        return conditions.stream().allMatch(condition -> shape.take(condition, zone)) && !shape.limits.isEmpty()
                ? Optional.of(shape)
                : Optional.empty();
    }

    Expression moment() {
        return order.firstEntry().getKey();
    }

    /** Files a condition as a limit or a check, and tells whether it is either. */
    private boolean take(Expression condition, ZoneId zone) {
        if (isOf(join.getLeft(), condition)) {
            return checks.add(condition);
        }
        Comparison comparison = IrExpressions.matchComparison(condition);
        if (!(comparison instanceof Comparison.LessThan || comparison instanceof Comparison.LessThanOrEqual)) {
            return false;
        }
        boolean momentFirst = isOf(join.getLeft(), comparison.right());
        Expression value = momentFirst ? comparison.right() : comparison.left();
        Optional<UnaryOperator<Expression>> cast =
                castOfMoment(momentFirst ? comparison.left() : comparison.right(), zone);
        if (cast.isEmpty() || !isOf(join.getLeft(), value) || isOf(join.getRight(), value)) {
            return false;
        }
        var bound = new Bound(
                cast.get(),
                momentFirst ? comparison.operator() : comparison.operator().flip(),
                value);
        return bound.isUpper() == order.firstEntry().getValue().isAscending()
                ? checks.add(condition)
                : limits.add(bound);
    }

    private Optional<UnaryOperator<Expression>> castOfMoment(Expression side, ZoneId zone) {
        if (side.equals(moment())) {
            return Optional.of(UnaryOperator.identity());
        }
        return side instanceof Cast cast && keepsOrder(cast.expression().type(), cast.type(), zone)
                ? castOfMoment(cast.expression(), zone)
                        .map(inner -> moment -> new Cast(inner.apply(moment), cast.type(), cast.kind()))
                : Optional.empty();
    }

    /** Where the clocks go forward, a time that is skipped becomes a later instant than the times after it. */
    private static boolean keepsOrder(Type from, Type to, ZoneId zone) {
        return switch (to) {
            case TimestampType _ -> from instanceof DateType || from instanceof TimestampType;
            case TimestampWithTimeZoneType _ ->
                from instanceof DateType
                        || from instanceof TimestampWithTimeZoneType
                        || from instanceof TimestampType && zone.getRules().isFixedOffset();
            case VarcharType _ -> from instanceof VarcharType;
            default -> isNumber(from) && isNumber(to);
        };
    }

    private static boolean isNumber(Type type) {
        return type instanceof DecimalType || NUMBERS.contains(type.getBaseName());
    }

    /** A window sorts its rows by their keys, and need not take 0 for -0 as a join does. */
    private static boolean groupsAsItJoins(Type key) {
        return isScalar(key) && !Equality.hasNaN(key);
    }

    private static boolean isScalar(Type type) {
        return type.isOrderable() && !Equality.canBeUnknown(type);
    }

    private static boolean isOf(PlanNode side, Expression value) {
        return isDeterministic(value) && side.getOutputSymbols().containsAll(SymbolsExtractor.extractUnique(value));
    }
}
