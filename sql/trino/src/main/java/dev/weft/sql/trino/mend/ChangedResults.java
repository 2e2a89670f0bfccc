package dev.weft.sql.trino.mend;

import io.trino.metadata.OperatorNameUtil;
import io.trino.operator.scalar.TryCastFunction;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;

/** Tells which operations a mend has given other results for ordinary values. A row with such a result may change sides in a holdout. */
public final class ChangedResults {
    private ChangedResults() {}

    /** @param zone the statement's, which also stands for those of its values */
    public static boolean since(int format, TimeZoneKey zone, Expression operation) {
        return TextMends.hasChangedSince(format, operation) || (format < 5 && isOtherNumberOrTime(operation, zone));
    }

    private static boolean isOtherNumberOrTime(Expression operation, TimeZoneKey zone) {
        if (operation instanceof Cast cast) {
            return isMovedMidnight(cast.expression().type(), cast.type(), zone);
        }
        if (!(operation instanceof Call call)) {
            return false;
        }
        String name = call.function().name().functionName();
        return switch (name) {
            case TryCastFunction.TRY_CAST_FUNCTION_NAME ->
                isMovedMidnight(call.arguments().getFirst().type(), call.type(), zone);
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
