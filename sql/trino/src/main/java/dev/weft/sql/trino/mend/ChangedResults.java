package dev.weft.sql.trino.mend;

import io.trino.metadata.OperatorNameUtil;
import io.trino.operator.scalar.TryCastFunction;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.spi.type.VariantType;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import java.util.Optional;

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
