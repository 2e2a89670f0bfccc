package dev.weft.sql.trino.mend;

import static io.trino.metadata.GlobalFunctionCatalog.builtinFunctionName;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.sql.analyzer.TypeDescriptorProvider.fromTypes;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.metadata.Metadata;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.SortExpressionContext;
import io.trino.sql.planner.Symbol;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A join's condition that holds for one run of the numbered rows of a key. Trino's join can sort the rows of each key and search
 * them, but sees the chance only in comparisons with the sorted column itself. This function promises it for any two conditions.
 */
@ScalarFunction(value = RangeSearch.IN_RANGE, hidden = true)
public final class RangeSearch {
    static final String IN_RANGE = "$in_range";

    private RangeSearch() {}

    /**
     * @param rank numbers the rows of each key on the join's right side
     * @param from holds for all later rows of a key, if it holds for one
     * @param until holds for all earlier rows of a key, if it holds for one
     */
    public static Expression condition(Metadata metadata, Expression rank, Expression from, Expression until) {
        return new Call(
                metadata.resolveBuiltinFunction(IN_RANGE, fromTypes(BIGINT, BOOLEAN, BOOLEAN)),
                List.of(rank, from, until));
    }

    @SqlType("boolean")
    public static boolean inRange(
            @SqlType("bigint") long rank, @SqlType("boolean") boolean from, @SqlType("boolean") boolean until) {
        return from && until;
    }

    @Fault(
            is =
                    "A join by `<` loses pairs if its right side holds NaN. And `NEAREST` pairs each row with the whole history of its key",
            cure =
                    "Its binary search takes NaN for the greatest number, and finds the one candidate for `SearchNearest`",
            test = "joins")
    @Mend("sql/planner/SortExpressionExtractor.extractSortExpression")
    public static Optional<?> searchOf(MethodHandle original, Set<Symbol> right, Expression filter) throws Throwable {
        for (Expression part : IrUtils.extractConjuncts(filter)) {
            if (part instanceof Call call
                    && call.function().name().equals(builtinFunctionName(IN_RANGE))
                    && call.arguments().getFirst() instanceof Reference rank
                    && right.contains(Symbol.from(rank))) {
                return Optional.of(
                        new SortExpressionContext(rank, call.arguments().subList(1, 3)));
            }
        }
        return ((Optional<?>) original.invoke(right, filter))
                .flatMap(search -> mindingNaN((SortExpressionContext) search));
    }

    /**
     * NaN is sorted last, but is above no bound, so a search that met one went on among the NaNs. They now pass each lower bound,
     * and one more condition ends the run before them. Other types that can hold NaN are not searched.
     */
    private static Optional<SortExpressionContext> mindingNaN(SortExpressionContext search) {
        Expression column = search.getSortExpression();
        if (!column.type().equals(DOUBLE) && !column.type().equals(REAL)) {
            return holdsNaN(column.type()) ? Optional.empty() : Optional.of(search);
        }
        ResolvedFunction isBelow = ((Call) search.getSearchExpressions().getFirst()).function();
        Expression isNumber = IrUtils.or(
                IrExpressions.call(isBelow, column, constant(column.type(), Float.POSITIVE_INFINITY)),
                IrExpressions.call(isBelow, constant(column.type(), Float.NEGATIVE_INFINITY), column));
        List<Expression> conditions = new ArrayList<>();
        for (Expression bound : search.getSearchExpressions()) {
            boolean isLower = ((Call) bound).arguments().getLast().equals(column);
            conditions.add(isLower ? IrExpressions.ifExpression(isNumber, bound, Booleans.TRUE) : bound);
        }
        conditions.add(isNumber);
        return Optional.of(new SortExpressionContext(column, conditions));
    }

    private static Constant constant(Type type, float value) {
        return type.equals(REAL)
                ? new Constant(REAL, (long) Float.floatToIntBits(value))
                : new Constant(DOUBLE, (double) value);
    }

    private static boolean holdsNaN(Type type) {
        return switch (type) {
            case ArrayType array -> holdsNaN(array.getElementType());
            case RowType row -> row.getFields().stream().anyMatch(field -> holdsNaN(field.getType()));
            default -> Equality.hasNaN(type);
        };
    }
}
