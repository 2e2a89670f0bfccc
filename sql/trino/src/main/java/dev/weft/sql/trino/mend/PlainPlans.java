package dev.weft.sql.trino.mend;

import static io.trino.metadata.OperatorNameUtil.isOperatorName;
import static io.trino.metadata.OperatorNameUtil.mangleOperatorName;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TinyintType.TINYINT;
import static io.trino.type.IntervalDayTimeType.INTERVAL_DAY_TIME;
import static io.trino.type.IntervalYearMonthType.INTERVAL_YEAR_MONTH;

import io.trino.spi.function.OperatorType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Case;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Logical;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnionNode;
import java.util.Set;

/**
 * Knows plans that are too plain for any mended fault, and so gave the same rows before the mends. They pick rows and columns of
 * tables, and compute with numbers, texts and dates. It lists what is known to be safe, so a new mend within that list must shorten it.
 */
public final class PlainPlans {
    private static final Set<Type> FLOATING = Set.of(REAL, DOUBLE);
    private static final Set<Type> CAST_FREELY = Set.of(BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE);
    private static final Set<Type> INTERVALS = Set.of(INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH);

    /** Those whose last bit depended on the processor, such as {@code ln}, are not among them. */
    private static final Set<String> FUNCTIONS = Set.of(
            "$not",
            "abs",
            "ceil",
            "ceiling",
            "floor",
            "round",
            "sqrt",
            "lower",
            "upper",
            "length",
            "concat",
            "current_date");

    private static final Set<String> EQUALITIES =
            Set.of(mangleOperatorName(OperatorType.EQUAL), mangleOperatorName(OperatorType.IDENTICAL));

    private PlainPlans() {}

    /** @param plan one that has not been optimized */
    public static boolean isPlain(PlanNode plan) {
        boolean plain = switch (plan) {
            case TableScanNode _, UnionNode _, OutputNode _ -> true;
            case FilterNode filter -> isPlain(filter.getPredicate());
            case ProjectNode project ->
                project.getAssignments().expressions().stream()
                        .allMatch(value -> value instanceof Reference || isPlain(value));
            default -> false;
        };
        return plain && plan.getSources().stream().allMatch(PlainPlans::isPlain);
    }

    private static boolean isPlain(Expression expression) {
        if (expression instanceof Constant constant) {
            // Computed intervals wrapped round, and -0 was taken for 0.
            return INTERVALS.contains(constant.type())
                    || (isPlain(constant.type()) && !Double.valueOf(-0.0).equals(constant.value()));
        }
        return isPlain(expression.type())
                && switch (expression) {
                    case Reference _ -> true;
                    case IsNull test when test.value() instanceof Reference -> true;
                    // This is how a literal such as 0.5 comes to be compared with a double.
                    case Cast cast
                    when cast.expression() instanceof Constant literal
                            && literal.type() instanceof DecimalType decimal ->
                        cast.type().equals(DOUBLE) || (cast.type().equals(REAL) && !wasRoundedTwice(literal, decimal));
                    case Cast cast ->
                        isCastFreely(cast.type())
                                && isCastFreely(cast.expression().type())
                                && isPlain(cast.expression());
                    case Call call -> isPlainCall(call) && hasPlainParts(call);
                    case IsNull _, Logical _, Coalesce _, Case _ -> hasPlainParts(expression);
                    default -> false;
                };
    }

    private static boolean hasPlainParts(Expression expression) {
        return expression.children().stream().allMatch(PlainPlans::isPlain);
    }

    /**
     * The optimizer drew wrong conclusions from equalities between columns, and from those that 0 and -0 both meet. It also makes a
     * list of equalities that are joined by OR, and a list was wrong if it had a NULL.
     */
    private static boolean isPlainCall(Call call) {
        String name = call.function().name().functionName();
        if (EQUALITIES.stream().anyMatch(name::equalsIgnoreCase)) {
            return call.arguments().stream().anyMatch(side -> !FLOATING.contains(side.type()) && isKnownValue(side));
        }
        return isOperatorName(name) || FUNCTIONS.contains(name);
    }

    private static boolean wasRoundedTwice(Constant literal, DecimalType type) {
        return literal.value() instanceof Long value
                && DecimalMends.isAboutHalfwayBetweenReals(value, Decimals.longTenToNth(type.getScale()));
    }

    private static boolean isKnownValue(Expression expression) {
        return switch (expression) {
            case Constant constant -> constant.value() != null;
            case Cast cast -> isKnownValue(cast.expression());
            default -> false;
        };
    }

    private static boolean isPlain(Type type) {
        return isCastFreely(type) || type.equals(DATE);
    }

    private static boolean isCastFreely(Type type) {
        return CAST_FREELY.contains(type) || type instanceof VarcharType;
    }
}
