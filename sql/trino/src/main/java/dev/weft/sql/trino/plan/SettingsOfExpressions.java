package dev.weft.sql.trino.plan;

import static dev.weft.sql.spi.query.ClientSetting.LANGUAGE;
import static dev.weft.sql.spi.query.ClientSetting.TIME_ZONE;
import static dev.weft.sql.spi.query.ClientSetting.ZONE_OF_AN_INSTANT;
import static io.trino.type.IntervalYearMonthType.INTERVAL_YEAR_MONTH;

import com.google.common.collect.SetMultimap;
import dev.weft.sql.spi.query.ClientSetting;
import dev.weft.sql.tables.parquet.StoredType;
import io.airlift.slice.Slice;
import io.trino.metadata.LanguageFunctionManager;
import io.trino.metadata.OperatorNameUtil;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Let;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.Symbol;
import io.trino.type.UnknownType;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Knows which of Trino's functions and casts read the client's time zone or language. Where it cannot tell, it says that they do.
 *
 * @param zone that of the session in which the expressions were planned
 * @param ofColumns what the columns that they name depend on
 */
record SettingsOfExpressions(TimeZoneKey zone, SetMultimap<Symbol, ClientSetting> ofColumns) {
    private static final Set<String> READ_THE_ZONE = Set.of(
            "current_date",
            "current_timezone",
            "$current_time",
            "$localtime",
            "$localtimestamp",
            "from_iso8601_timestamp",
            "from_iso8601_timestamp_nanos",
            "parse_datetime");

    /** These give an instant the client's zone. {@code from_unixtime} does so only if it is not told another. */
    private static final Set<String> ATTACH_THE_ZONE =
            Set.of("now", "$current_timestamp", "from_unixtime", "from_unixtime_nanos");

    private static final Set<String> IGNORE_AN_ATTACHED_ZONE = Set.of("to_unixtime", "at_timezone");

    /** These cast their first argument to the type of their result. */
    private static final Set<String> CAST_INSIDE = Set.of("$try_cast", "$json_value");

    /** These give one of their arguments as it is. */
    private static final Set<String> CHOOSE_AN_ARGUMENT = Set.of("greatest", "least");

    /** So many of these lie between two instants in any zone. */
    private static final Pattern UNITS_OF_FIXED_LENGTH = Pattern.compile("(?i)millisecond|second|minute|hour");

    private static final Pattern JODA_WORDS = Pattern.compile("[GEaz]|MMM");
    private static final Pattern MYSQL_WORDS = Pattern.compile("%[abMprW]");

    /** For each function that takes a pattern, the parts of one that are written differently in another language. */
    private static final Map<String, Pattern> PARTS_IN_A_LANGUAGE = Map.of(
            "format_datetime", JODA_WORDS,
            "parse_datetime", JODA_WORDS,
            "date_format", MYSQL_WORDS,
            "date_parse", MYSQL_WORDS,
            "$format", Pattern.compile("%(?![-\\d$.]*s)"));

    Set<ClientSetting> of(Expression expression) {
        Set<ClientSetting> settings = EnumSet.noneOf(ClientSetting.class);
        switch (expression) {
            case Reference column -> settings.addAll(ofColumns.get(Symbol.from(column)));
            case Let let -> {
                ofColumns.putAll(let.name(), of(let.value()));
                settings.addAll(of(let.body()));
            }
            default -> expression.children().forEach(part -> settings.addAll(of(part)));
        }
        if (readsAnAttachedZone(expression) && settings.remove(ZONE_OF_AN_INSTANT)) {
            settings.add(TIME_ZONE);
        }
        if (!holdsAZone(expression.type()) || isCallOf(expression, IGNORE_AN_ATTACHED_ZONE)) {
            settings.remove(ZONE_OF_AN_INSTANT);
        }
        if (expression instanceof Cast cast && readsTheZone(cast.expression().type(), cast.type())) {
            settings.add(TIME_ZONE);
        }
        if (expression instanceof Call call) {
            settings.addAll(readBy(call));
        }
        return settings;
    }

    static boolean holdsAZone(Type type) {
        return type instanceof TimestampWithTimeZoneType
                || type instanceof TimeWithTimeZoneType
                || StoredType.parts(type).stream().anyMatch(SettingsOfExpressions::holdsAZone);
    }

    /** Operators work on the instant alone, unless they add months. */
    private static boolean readsAnAttachedZone(Expression expression) {
        return switch (expression) {
            case Call call
            when OperatorNameUtil.isOperatorName(nameOf(call)) ->
                call.arguments().stream().anyMatch(operand -> operand.type().equals(INTERVAL_YEAR_MONTH));
            case Call call
            when nameOf(call).equals("date_diff") ->
                textOf(call.arguments().getFirst())
                        .filter(UNITS_OF_FIXED_LENGTH.asMatchPredicate())
                        .isEmpty();
            case Call call -> !isCallOf(call, IGNORE_AN_ATTACHED_ZONE) && !isCallOf(call, CHOOSE_AN_ARGUMENT);
            case Cast cast -> !(cast.type() instanceof TimestampWithTimeZoneType);
            case Lambda _ -> true;
            default -> false;
        };
    }

    private Set<ClientSetting> readBy(Call call) {
        if (LanguageFunctionManager.isInlineFunction(call.function().name())) {
            return Set.of(TIME_ZONE, LANGUAGE);
        }
        String name = nameOf(call);
        List<Expression> arguments = call.arguments();
        Set<ClientSetting> settings = EnumSet.noneOf(ClientSetting.class);
        // AT LOCAL is planned as if the client had named its own zone.
        boolean atLocal = name.endsWith("at_timezone")
                && textOf(arguments.getLast()).filter(zone.getId()::equals).isPresent();
        if (READ_THE_ZONE.contains(name)
                || (CAST_INSIDE.contains(name)
                        && readsTheZone(arguments.getFirst().type(), call.type()))) {
            settings.add(TIME_ZONE);
        }
        if (atLocal || (ATTACH_THE_ZONE.contains(name) && (!name.equals("from_unixtime") || arguments.size() == 1))) {
            settings.add(ZONE_OF_AN_INSTANT);
        }
        if (PARTS_IN_A_LANGUAGE.get(name) instanceof Pattern parts
                && textOf(name.equals("$format") ? arguments.getFirst() : arguments.getLast())
                        .map(pattern -> parts.matcher(pattern).find())
                        .orElse(true)) {
            settings.add(LANGUAGE);
        }
        return settings;
    }

    /** A cast reads the zone if it adds one to a value, or today's date to a time. */
    private static boolean readsTheZone(Type from, Type to) {
        List<Type> ours = StoredType.parts(from);
        List<Type> theirs = StoredType.parts(to);
        if (!ours.isEmpty() && ours.size() == theirs.size()) {
            return IntStream.range(0, ours.size()).anyMatch(part -> readsTheZone(ours.get(part), theirs.get(part)));
        }
        boolean addsADate = (from instanceof TimeType || from instanceof TimeWithTimeZoneType)
                && (to instanceof TimestampType || to instanceof TimestampWithTimeZoneType);
        return addsADate || (holdsAZone(to) && !holdsAZone(from) && !(from instanceof UnknownType));
    }

    private static Optional<String> textOf(Expression expression) {
        return switch (expression) {
            case Constant constant when constant.value() instanceof Slice text -> Optional.of(text.toStringUtf8());
            case Cast cast -> textOf(cast.expression());
            default -> Optional.empty();
        };
    }

    private static boolean isCallOf(Expression expression, Set<String> names) {
        return expression instanceof Call call && names.contains(nameOf(call));
    }

    private static String nameOf(Call call) {
        return call.function().name().functionName();
    }
}
