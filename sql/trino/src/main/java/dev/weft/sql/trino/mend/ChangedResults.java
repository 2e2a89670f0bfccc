package dev.weft.sql.trino.mend;

import io.trino.metadata.OperatorNameUtil;
import io.trino.operator.scalar.TryCastFunction;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.spi.type.VariantType;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells which operations a mend has given other results for ordinary values. A row with such a result may change sides in a holdout. */
public final class ChangedResults {
    private record Conversion(Type from, Type to) {}

    private ChangedResults() {}

    /** @param zone the statement's, which also stands for those of its values */
    public static boolean since(int format, TimeZoneKey zone, Expression operation) {
        return TextMends.hasChangedSince(format, operation)
                || (format < 5 && isOtherNumberOrTime(operation, zone))
                || (format < 6
                        && castOf(operation)
                                .filter(ChangedResults::hasOtherDigits)
                                .isPresent());
    }

    /** Also counts the operations that choose, pair or group rows, and those that have changed only for some values. */
    public static boolean mayBeAnywhereIn(PlanNode plan, int format, TimeZoneKey zone) {
        boolean joins = PlanNodeSearcher.searchFrom(plan)
                .where(node ->
                        node instanceof JoinNode || node instanceof CorrelatedJoinNode || node instanceof ApplyNode)
                .matches();
        return ExpressionExtractor.extractExpressions(plan).stream()
                .flatMap(IrUtils::preOrder)
                .anyMatch(part -> since(format, zone, part)
                        || (format < 5 && (truncatesInAnyZone(part) || (joins && mayPairBesideNan(part)))));
    }

    private static boolean truncatesInAnyZone(Expression operation) {
        return operation instanceof Call call
                && call.function().name().functionName().equals("date_trunc")
                && call.type() instanceof TimestampWithTimeZoneType;
    }

    private static boolean mayPairBesideNan(Expression operation) {
        return operation instanceof Call(var function, List<Expression> arguments)
                && Stream.of(OperatorType.LESS_THAN, OperatorType.LESS_THAN_OR_EQUAL)
                        .map(OperatorNameUtil::mangleOperatorName)
                        .anyMatch(function.name().functionName()::equalsIgnoreCase)
                && arguments.stream()
                        .allMatch(side -> (side.type() instanceof DoubleType || side.type() instanceof RealType)
                                && !SymbolsExtractor.extractUnique(side).isEmpty());
    }

    private static Optional<Conversion> castOf(Expression operation) {
        return switch (operation) {
            case Cast cast -> Optional.of(new Conversion(cast.expression().type(), cast.type()));
            case Call call
            when call.function().name().functionName().equals(TryCastFunction.TRY_CAST_FUNCTION_NAME) ->
                Optional.of(new Conversion(call.arguments().getFirst().type(), call.type()));
            default -> Optional.empty();
        };
    }

    private static boolean hasOtherDigits(Conversion cast) {
        return switch (cast.from()) {
            case TimestampType time ->
                time.isShort()
                        && time.getPrecision() > 3
                        && cast.to() instanceof TimestampWithTimeZoneType zoned
                        && zoned.getPrecision() < 3;
            case VariantType _ -> cast.to() instanceof VarcharType || cast.to() instanceof DecimalType;
            default -> false;
        };
    }

    private static boolean isOtherNumberOrTime(Expression operation, TimeZoneKey zone) {
        if (castOf(operation).orElse(null) instanceof Conversion cast) {
            return isMovedMidnight(cast.from(), cast.to(), zone);
        }
        if (!(operation instanceof Call call)) {
            return false;
        }
        String name = call.function().name().functionName();
        return switch (name) {
            case "date_trunc" -> call.type() instanceof TimestampWithTimeZoneType && ZoneMends.movesBeginnings(zone);
            case "inverse_beta_cdf" -> true;
            default ->
                call.type() instanceof NumberType
                        && name.equalsIgnoreCase(OperatorNameUtil.mangleOperatorName(OperatorType.DIVIDE));
        };
    }

    private static boolean isMovedMidnight(Type from, Type to, TimeZoneKey zone) {
        return from instanceof DateType && to instanceof TimestampWithTimeZoneType && ZoneMends.movesMidnights(zone);
    }
}
