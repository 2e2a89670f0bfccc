package dev.weft.sql.io.unload;

import static dev.weft.sql.io.unload.FileTypes.refusal;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.weft.cluster.base.Json;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.TextMarks;
import dev.weft.sql.io.load.text.ValueSyntax;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.SqlTimestampWithTimeZone;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntConsumer;

/** Spells values as {@code weft load} reads them, and refuses those that it would not read back. */
final class TextValues {
    private TextValues() {}

    /** The text of a value that is not NULL, without quotes. Arrays, maps and rows are JSON. */
    static String text(Type type, Block values, int position) {
        if (FieldParser.isNested(type)) {
            var json = new StringBuilder();
            appendJson(type, values, position, json);
            return json.toString();
        }
        if (type instanceof VarbinaryType) {
            return HexFormat.of().formatHex(type.getSlice(values, position).getBytes());
        }
        if (type instanceof TimestampWithTimeZoneType) {
            return oneInstant((SqlTimestampWithTimeZone) requireNonNull(type.getObjectValue(values, position)));
        }
        return FieldParser.isJson(type)
                ? loadableJson(type.getSlice(values, position))
                : String.valueOf(type.getObjectValue(values, position));
    }

    /** Whether a value's text stands in JSON without quotes. JSON has no NaN or infinity, so those are strings. */
    static boolean isLiteral(Type type, String text) {
        return switch (type) {
            case BigintType _, IntegerType _, SmallintType _, TinyintType _, DecimalType _, BooleanType _ -> true;
            case RealType _, DoubleType _ -> Character.isDigit(text.charAt(text.length() - 1));
            default -> false;
        };
    }

    private static void appendObject(List<String> names, IntConsumer appendField, StringBuilder out) {
        out.append('{');
        for (int field = 0; field < names.size(); field++) {
            appendKey(field, names.get(field), out);
            appendField.accept(field);
        }
        out.append('}');
    }

    static void checkRecordFits(int length) {
        if (length >= Uploads.PIECE_BYTES_MAX) {
            throw refusal("a row is longer than the %d MB that can be read back from text; unload to Parquet"
                    .formatted(Uploads.PIECE_BYTES_MAX >> 20));
        }
    }

    /** Writes a row of JSON Lines. A text that looks like another value gets a needless escape, which any reader undoes, and by which a new table keeps it as text. */
    static void appendRecord(List<String> names, List<Type> types, Page page, int position, StringBuilder out) {
        appendObject(
                names,
                field -> {
                    Block values = page.getBlock(field);
                    int start = out.length();
                    appendJson(types.get(field), values, position, out);
                    if (out.charAt(start) == '"' && needsMark(types.get(field), values, position)) {
                        int at = TextMarks.placeOfEscape(out, start);
                        if (out.charAt(at) != '\\') {
                            out.replace(at, at + 1, "\\u" + HexFormat.of().toHexDigits(out.charAt(at)));
                        }
                    }
                },
                out);
    }

    private static void appendJson(Type type, Block values, int position, StringBuilder out) {
        checkRecordFits(out.length());
        if (values.isNull(position)) {
            out.append("null");
            return;
        }
        switch (type) {
            case ArrayType array -> appendArray(array.getElementType(), array.getObject(values, position), out);
            case MapType map -> appendMap(map, map.getObject(values, position), out);
            case RowType row -> {
                SqlRow fields = row.getObject(values, position);
                appendObject(
                        FileTypes.fieldNames(row),
                        field -> appendJson(
                                row.getFields().get(field).getType(),
                                fields.getRawFieldBlock(field),
                                fields.getRawIndex(),
                                out),
                        out);
            }
            default -> appendScalar(type, text(type, values, position), out);
        }
    }

    private static boolean needsMark(Type type, Block values, int position) {
        if (FieldParser.isJson(type)) {
            return TextMarks.mayBeJsonValue(
                    Json.read(type.getSlice(values, position).toStringUtf8(), String.class));
        }
        return FieldParser.holdsText(type) && TextMarks.mayBeTime(text(type, values, position));
    }

    private static void appendArray(Type type, Block elements, StringBuilder out) {
        if (elements.getPositionCount() > ValueSyntax.ELEMENTS_MAX) {
            throw refusal("an array has more elements than can be read back from text; unload to Parquet");
        }
        out.append('[');
        for (int index = 0; index < elements.getPositionCount(); index++) {
            appendJson(type, elements, index, index == 0 ? out : out.append(','));
        }
        out.append(']');
    }

    private static void appendMap(MapType type, SqlMap map, StringBuilder out) {
        out.append('{');
        for (int index = 0; index < map.getSize(); index++) {
            appendKey(index, text(type.getKeyType(), map.getRawKeyBlock(), map.getRawOffset() + index), out);
            appendJson(type.getValueType(), map.getRawValueBlock(), map.getRawOffset() + index, out);
        }
        out.append('}');
    }

    private static void appendScalar(Type type, String text, StringBuilder out) {
        boolean isJson = FieldParser.isJson(type);
        if (isJson && text.equals("null")) {
            throw refusal("the JSON value null would be read back as NULL; unload to Parquet,"
                    + " or convert it in a --query with nullif(column, JSON 'null')");
        }
        if (isJson || isLiteral(type, text)) {
            out.append(text);
        } else {
            appendString(text, out);
        }
    }

    private static void appendKey(int index, String key, StringBuilder out) {
        appendString(key, index == 0 ? out : out.append(','));
        out.append(':');
    }

    private static void appendString(String text, StringBuilder out) {
        JsonStringEncoder.getInstance().quoteAsString(text, out.append('"'));
        out.append('"');
    }

    private static String loadableJson(Slice json) {
        try {
            ValueSyntax.json(json);
            return json.toStringUtf8();
        } catch (IllegalArgumentException _) {
            throw refusal("a JSON value is too large to be read back from text; unload to Parquet");
        }
    }

    /** An instant is written as the time on its zone's clocks, which show one hour twice each year. */
    private static String oneInstant(SqlTimestampWithTimeZone instant) {
        ZonedDateTime time = Instant.ofEpochMilli(instant.getEpochMillis())
                .atZone(instant.getTimeZoneKey().getZoneId());
        if (time.getZone().getRules().getValidOffsets(time.toLocalDateTime()).size() > 1) {
            throw refusal("the clocks of " + time.getZone() + " showed " + time.toLocalDateTime()
                    + " twice; use a --query that converts the column AT TIME ZONE 'UTC'");
        }
        return instant.toString();
    }
}
