package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.airlift.slice.Slices;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.Chars;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.TrinoNumber;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Reads one field as a value of one type, rounding as a cast would. Text that is no such value makes it throw. */
@FunctionalInterface
public interface FieldParser {
    /** @throws Misreading if the text is such a value, but may mean another */
    void parse(Slice text, TextRows.Form form, BlockBuilder out);

    static FieldParser of(Type type, Conventions conventions) {
        return switch (type) {
            case ArrayType array -> NestedParsers.arrayOf(array, conventions);
            case MapType map -> NestedParsers.mapOf(map, conventions);
            case RowType row -> NestedParsers.rowOf(row, conventions);
            case VarbinaryType _ ->
                (text, _, out) -> type.writeSlice(
                        out, Slices.wrappedBuffer(conventions.binary().parse(word(text))));
            case Type _
            when isNumber(type) -> {
                FieldParser numerals = ofScalar(type, conventions.order());
                yield (text, form, out) -> {
                    Slice numeral = conventions.numeral(ValueSyntax.trim(text), form);
                    numerals.parse(numeral, form, out);
                    NumberMeaning.check(text, numeral, form, type, conventions);
                };
            }
            default -> ofScalar(type, conventions.order());
        };
    }

    private static FieldParser ofScalar(Type type, DateOrder order) {
        return switch (type) {
            case BooleanType _ -> (text, _, out) -> type.writeBoolean(out, ValueSyntax.bool(word(text)));
            case BigintType _, IntegerType _, SmallintType _, TinyintType _ ->
                (text, _, out) -> type.writeLong(out, integer(text));
            case RealType real -> (text, _, out) -> real.writeFloat(out, ValueSyntax.floatValue(word(text)));
            case DoubleType _ -> (text, _, out) -> type.writeDouble(out, floating(text));
            case DecimalType decimal -> (text, _, out) -> writeDecimal(decimal, ValueSyntax.decimal(word(text)), out);
            case NumberType _ -> (text, _, out) -> type.writeObject(out, number(word(text)));
            case DateType _ -> (text, _, out) -> type.writeLong(out, day(text, order));
            case TimeType time -> (text, _, out) -> TimeParsers.time(time, word(text), out);
            case TimeWithTimeZoneType time -> (text, _, out) -> TimeParsers.zonedTime(time, word(text), out);
            case TimestampType time -> (text, _, out) -> writeTimestamp(time, text, order, out);
            case TimestampWithTimeZoneType time ->
                (text, _, out) -> TimeParsers.zonedTimestamp(time, word(text), order, out);
            case UuidType _ ->
                (text, _, out) -> type.writeSlice(out, UuidType.javaUuidToTrinoUuid(ValueSyntax.uuid(word(text))));
            case CharType padded -> (text, _, out) -> writePadded(padded, text, out);
            case VarcharType varchar -> (text, _, out) -> writeText(varchar, text, out);
            default -> ofEnginesType(type);
        };
    }

    static boolean isNumber(Type type) {
        return switch (type) {
            case TinyintType _, SmallintType _, IntegerType _, BigintType _ -> true;
            case RealType _, DoubleType _, DecimalType _, NumberType _ -> true;
            default -> false;
        };
    }

    static boolean holdsText(Type type) {
        return type instanceof VarcharType || type instanceof CharType || type instanceof VarbinaryType;
    }

    static boolean isNested(Type type) {
        return type instanceof ArrayType || type instanceof MapType || type instanceof RowType;
    }

    static boolean isJson(Type type) {
        return type.getBaseName().equals(StandardTypes.JSON);
    }

    /** The names, in lower case, that a row's fields have in a file. One without a name is called by its position. */
    static List<String> fieldNames(RowType type) {
        List<String> names = new ArrayList<>();
        for (RowType.Field field : type.getFields()) {
            names.add(field.getName().orElse("field" + (names.size() + 1)).toLowerCase(Locale.ROOT));
        }
        return names;
    }

    /** These types have no published class. A column of a type that has no text can still be NULL, or be left out. */
    private static FieldParser ofEnginesType(Type type) {
        return switch (type.getBaseName()) {
            case StandardTypes.JSON -> (text, _, out) -> type.writeSlice(out, ValueSyntax.json(text));
            case StandardTypes.IPADDRESS -> (text, _, out) -> type.writeSlice(out, ValueSyntax.address(word(text)));
            case StandardTypes.INTERVAL_DAY_TO_SECOND ->
                (text, _, out) -> type.writeLong(out, TimeParsers.millis(word(text)));
            case StandardTypes.INTERVAL_YEAR_TO_MONTH ->
                (text, _, out) -> type.writeLong(out, TimeParsers.months(word(text)));
            default ->
                (_, _, _) -> {
                    throw new IllegalArgumentException();
                };
        };
    }

    private static long integer(Slice text) {
        long plain = PlainValues.integer(text);
        return plain == PlainValues.OTHER ? Long.parseLong(word(text)) : plain;
    }

    private static double floating(Slice text) {
        double plain = PlainValues.floating(text);
        return Double.isNaN(plain) ? ValueSyntax.doubleValue(word(text)) : plain;
    }

    private static long day(Slice text, DateOrder order) {
        long plain = PlainValues.day(text);
        return plain == PlainValues.OTHER ? TimeParsers.day(word(text), order) : plain;
    }

    private static void writeTimestamp(TimestampType type, Slice text, DateOrder order, BlockBuilder out) {
        long plain = type.isShort() ? PlainValues.micros(text, type.getPrecision()) : PlainValues.OTHER;
        if (plain == PlainValues.OTHER) {
            TimeParsers.timestamp(type, word(text), order, out);
        } else {
            type.writeLong(out, plain);
        }
    }

    private static TrinoNumber number(String text) {
        if (text.chars().anyMatch(Character::isDigit)) {
            return TrinoNumber.from(ValueSyntax.number(text));
        }
        double named = ValueSyntax.doubleValue(text);
        return TrinoNumber.from(
                Double.isNaN(named) ? new TrinoNumber.NotANumber() : new TrinoNumber.Infinity(named < 0));
    }

    private static void writePadded(CharType type, Slice text, BlockBuilder out) {
        Slice trimmed = Chars.trimTrailingSpaces(text);
        if (!ValueSyntax.isText(text) || SliceUtf8.countCodePoints(trimmed) > type.getLength()) {
            throw new IllegalArgumentException();
        }
        type.writeSlice(out, trimmed);
    }

    private static String word(Slice text) {
        return text.toStringAscii().strip();
    }

    private static void writeText(VarcharType type, Slice text, BlockBuilder out) {
        boolean tooLong = !type.isUnbounded() && SliceUtf8.countCodePoints(text) > type.getBoundedLength();
        if (tooLong || !ValueSyntax.isText(text)) {
            throw new IllegalArgumentException();
        }
        type.writeSlice(out, text);
    }

    private static void writeDecimal(DecimalType type, BigDecimal exact, BlockBuilder out) {
        BigDecimal value = exact.setScale(type.getScale(), RoundingMode.HALF_UP);
        if (value.precision() > type.getPrecision()) {
            throw new ArithmeticException();
        }
        if (type.isShort()) {
            type.writeLong(out, value.unscaledValue().longValueExact());
        } else {
            type.writeObject(out, Decimals.valueOf(value));
        }
    }
}
