package dev.weft.sql.io.load.text;

import static io.trino.spi.type.DateTimeEncoding.packDateTimeWithZone;
import static io.trino.spi.type.TimeZoneKey.getTimeZoneKey;

import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.airlift.slice.Slices;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Timestamps;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Reads one field as a value of one type, rounding as a cast would. Text that is no such value makes it throw. */
@FunctionalInterface
public interface FieldParser {
    /** The names of the types that {@link #of} accepts. */
    Pattern TYPE_NAMES = Pattern.compile("(array\\()*(boolean|(tiny|small|big)int|integer|real|double|decimal|date"
            + "|timestamp|varchar|varbinary)\\b.*");

    void parse(Slice text, BlockBuilder out);

    static FieldParser of(Type type, DateOrder order) {
        return switch (type) {
            case BooleanType _ -> (text, out) -> type.writeBoolean(out, ValueSyntax.bool(word(text)));
            case BigintType _, IntegerType _, SmallintType _, TinyintType _ ->
                (text, out) -> type.writeLong(out, Long.parseLong(word(text)));
            case RealType real -> (text, out) -> real.writeFloat(out, ValueSyntax.floatValue(word(text)));
            case DoubleType _ -> (text, out) -> type.writeDouble(out, ValueSyntax.doubleValue(word(text)));
            case DecimalType decimal -> (text, out) -> writeDecimal(decimal, ValueSyntax.decimal(word(text)), out);
            case DateType _ ->
                (text, out) ->
                        type.writeLong(out, ValueSyntax.date(time(text, order)).toEpochDay());
            case TimestampType timestamp ->
                (text, out) -> writeTimestamp(timestamp, ValueSyntax.timestamp(time(text, order)), out);
            case TimestampWithTimeZoneType zoned ->
                (text, out) -> writeZoned(zoned, ValueSyntax.zonedTimestamp(time(text, order)), out);
            case VarcharType varchar -> (text, out) -> writeText(varchar, text, out);
            case VarbinaryType _ ->
                (text, out) ->
                        type.writeSlice(out, Slices.wrappedBuffer(HexFormat.of().parseHex(word(text))));
            case ArrayType array -> arrayOf(of(array.getElementType(), order));
            default ->
                throw new IllegalArgumentException("Text files cannot hold values of type " + type.getDisplayName());
        };
    }

    private static FieldParser arrayOf(FieldParser parser) {
        return (text, out) -> {
            List<Slice> elements = ValueSyntax.elements(ValueSyntax.trim(text));
            ((ArrayBlockBuilder) out).buildEntry(entry -> {
                for (Slice element : elements) {
                    if (ValueSyntax.isNullElement(element)) {
                        entry.appendNull();
                    } else if (element.getByte(0) == '"') {
                        parser.parse(ValueSyntax.quotedElement(element), entry);
                    } else {
                        parser.parse(element, entry);
                    }
                }
            });
        };
    }

    private static String word(Slice text) {
        return text.toStringAscii().strip();
    }

    private static String time(Slice text, DateOrder order) {
        return TimeSpellings.iso(word(text), order);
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

    private static void writeTimestamp(TimestampType type, LocalDateTime time, BlockBuilder out) {
        long nanos = roundedNanos(time.getNano(), type.getPrecision());
        long micros = Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), 1_000_000) + nanos / 1000;
        if (type.isShort()) {
            type.writeLong(out, micros);
        } else {
            type.writeObject(out, new LongTimestamp(micros, (int) (nanos % 1000 * 1000)));
        }
    }

    private static void writeZoned(TimestampWithTimeZoneType type, ZonedDateTime time, BlockBuilder out) {
        long nanos = roundedNanos(time.getNano(), type.getPrecision());
        long millis = Math.multiplyExact(time.toEpochSecond(), 1000) + nanos / 1_000_000;
        var zone = getTimeZoneKey(time.getZone().getId());
        if (type.isShort()) {
            type.writeLong(out, packDateTimeWithZone(millis, zone));
        } else {
            int picos = (int) (nanos % 1_000_000 * 1000);
            type.writeObject(out, LongTimestampWithTimeZone.fromEpochMillisAndFraction(millis, picos, zone));
        }
    }

    private static long roundedNanos(int nanos, int precision) {
        return Timestamps.round(nanos, Math.max(0, 9 - precision));
    }
}
