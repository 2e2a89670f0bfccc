package dev.weft.sql.trino.mend;

import static io.airlift.slice.Slices.utf8Slice;
import static io.trino.type.JsonType.JSON;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceOutput;
import io.trino.operator.scalar.JsonExtract;
import io.trino.operator.scalar.JsonFunctions;
import io.trino.spi.block.SqlRow;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.variant.Variant;
import io.trino.util.JsonCastException;
import io.trino.util.JsonUtil.BlockBuilderAppender;
import io.trino.util.JsonUtil.JsonGeneratorWriter;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Values of JSON are compared by their texts, so all that makes one must sort its keys and spell its numbers alike. And nothing may round them. */
public final class JsonMends {
    private JsonMends() {}

    /** What the casts to JSON write with. */
    @Fault(
            is =
                    "The JSON of a double or a real differs from what `json_parse` makes of its text, as `1.0E10` does from `1.0E+10`",
            cure =
                    "`JsonFractions` spells it as `json_parse` does. Other digits, as in `1.5` and `1.50`, still make another value",
            test = "json, `JsonNumbersTest`")
    @Mend("util/JsonUtil.createJsonGenerator")
    public static JsonGenerator generator(MethodHandle original, Object mapper, SliceOutput bytes) throws Throwable {
        return JsonFractions.spellingAlike((JsonGenerator) original.invoke(mapper, bytes));
    }

    @Fault(
            is =
                    "A part of a JSON value differs from its equal, since its keys are not sorted and its fractions are rounded or spelled in another way",
            cure = "`SortedJson` copies it",
            test = "json")
    @Mend("operator/scalar/JsonExtract$JsonValueJsonExtractor.extract")
    public static Slice extract(MethodHandle original, Object extractor, JsonParser parser) throws Throwable {
        return parser.hasCurrentToken() ? SortedJson.copyOf(parser) : (Slice) original.invoke(extractor, parser);
    }

    /** A string still comes without its quotes, as Trino's manual says. */
    @Fault.SameAs("JsonMends.extract")
    @Mend("operator/scalar/JsonFunctions.jsonArrayGet")
    public static Slice element(MethodHandle original, Slice array, long index) throws Throwable {
        // Trino fails at a null if it counts from the end.
        long position =
                index < 0 ? Objects.requireNonNullElse(JsonFunctions.jsonArrayLength(array), 0L) + index : index;
        Slice unmended = position < 0 ? null : (Slice) original.invokeExact(array, position);
        if (unmended == null) {
            return null;
        }
        Slice element = JsonExtract.extract(
                array,
                new JsonExtract.ObjectFieldJsonExtractor<>(
                        Long.toString(position), new JsonExtract.JsonValueJsonExtractor()));
        return element == null || element.getByte(0) == '"' ? unmended : element;
    }

    /** The parts of type JSON in a cast to an array, a map or a row. */
    @Fault.SameAs("JsonMends.extract")
    @Mend("util/JsonUtil$BlockBuilderAppender.createBlockBuilderAppender")
    public static BlockBuilderAppender readerOfParts(MethodHandle original, Type type) throws Throwable {
        return type.equals(JSON)
                ? (parser, parts) -> JSON.writeSlice(parts, SortedJson.copyOf(parser))
                : (BlockBuilderAppender) original.invokeExact(type);
    }

    @Fault(is = "So does the JSON of a row", cure = "Its keys are sorted", test = "json")
    @Mend("operator/scalar/RowToJsonCast.toJsonObject")
    public static Slice rowAsJson(
            MethodHandle original, List<String> names, List<JsonGeneratorWriter> writers, SqlRow row)
            throws IOException {
        SliceOutput bytes = new DynamicSliceOutput(64);
        try (JsonGenerator json = JsonFractions.spellingAlike(SortedJson.generator(bytes))) {
            new RowWriter(names, writers).write(json, row);
        }
        return bytes.slice();
    }

    /** The rows inside what is cast to JSON. */
    @Fault.SameAs("JsonMends.rowAsJson")
    @Mend("util/JsonUtil$JsonGeneratorWriter.createJsonGeneratorWriter")
    public static JsonGeneratorWriter writerOfParts(MethodHandle original, Type type) throws Throwable {
        if (!(type instanceof RowType row)) {
            return (JsonGeneratorWriter) original.invokeExact(type);
        }
        RowWriter writer = new RowWriter(
                row.getFields().stream()
                        .map(field -> field.getName().orElse(""))
                        .toList(),
                row.getFieldTypes().stream()
                        .map(JsonGeneratorWriter::createJsonGeneratorWriter)
                        .toList());
        return (json, rows, position) -> {
            if (rows.isNull(position)) {
                json.writeNull();
            } else {
                writer.write(json, row.getObject(rows, position));
            }
        };
    }

    private record RowWriter(List<String> names, List<JsonGeneratorWriter> writers, List<Integer> order) {
        RowWriter(List<String> names, List<JsonGeneratorWriter> writers) {
            this(
                    names,
                    writers,
                    IntStream.range(0, names.size())
                            .boxed()
                            .sorted(Comparator.comparing(names::get))
                            .toList());
        }

        void write(JsonGenerator json, SqlRow row) throws IOException {
            json.writeStartObject();
            for (int field : order) {
                json.writeFieldName(names.get(field));
                writers.get(field).writeJsonValue(json, row.getRawFieldBlock(field), row.getRawIndex());
            }
            json.writeEndObject();
        }
    }

    @Fault(
            is = "A cast of JSON first rounds a fraction to a double",
            cure = "A fraction that a double would change is read as a decimal",
            test = "json")
    @Mend("util/JsonUtil.currentTokenAsVarchar")
    public static Slice asText(MethodHandle original, JsonParser parser) throws Throwable {
        return JsonFractions.isAtLongOne(parser) ? utf8Slice(parser.getText()) : (Slice) original.invokeExact(parser);
    }

    /** Rounds a long fraction once, and lets Trino's method see whether that whole number fits. */
    @Fault.SameAs("JsonMends.asText")
    @Mend("util/JsonUtil.currentTokenAsBigint")
    public static Long asBigint(MethodHandle original, JsonParser parser) throws Throwable {
        if (!JsonFractions.isAtLongOne(parser)) {
            return (Long) original.invokeExact(parser);
        }
        BigInteger whole =
                parser.getDecimalValue().setScale(0, RoundingMode.HALF_UP).toBigInteger();
        if (whole.bitLength() >= Long.SIZE) {
            throw new JsonCastException("Out of range for a whole number: " + parser.getText());
        }
        return (Long) original.invoke(new JsonParserDelegate(parser) {
            @Override
            public JsonToken currentToken() {
                return JsonToken.VALUE_NUMBER_INT;
            }

            @Override
            public long getLongValue() {
                return whole.longValue();
            }
        });
    }

    @Fault.SameAs("JsonMends.asText")
    @Mend("util/JsonUtil.currentTokenAsInteger")
    public static Long asInteger(MethodHandle original, JsonParser parser) throws Throwable {
        return asBigint(original, parser);
    }

    @Fault.SameAs("JsonMends.asText")
    @Mend("util/JsonUtil.currentTokenAsSmallint")
    public static Long asSmallint(MethodHandle original, JsonParser parser) throws Throwable {
        return asBigint(original, parser);
    }

    @Fault.SameAs("JsonMends.asText")
    @Mend("util/JsonUtil.currentTokenAsTinyint")
    public static Long asTinyint(MethodHandle original, JsonParser parser) throws Throwable {
        return asBigint(original, parser);
    }

    /** A variant holds a long fraction as a decimal, if that has room for it. */
    @Fault.SameAs("JsonMends.asText")
    @Mend("util/variant/JsonVariantWriter.planValue")
    public static Object asVariant(MethodHandle original, JsonParser parser, JsonToken token, Object keys)
            throws Throwable {
        if (!JsonFractions.isAtLongOne(parser)) {
            return original.invoke(parser, token, keys);
        }
        BigDecimal written = new BigDecimal(parser.getText());
        BigDecimal exact = written.setScale(Math.max(written.scale(), 0));
        if (Math.max(exact.precision(), exact.scale()) > Decimals.MAX_PRECISION) {
            return original.invoke(parser, token, keys);
        }
        JsonParser atDecimal = new JsonParserDelegate(parser) {
            @Override
            public NumberType getNumberType() {
                return NumberType.BIG_DECIMAL;
            }

            @Override
            public BigDecimal getDecimalValue() {
                return exact;
            }
        };
        return original.invoke(atDecimal, token, keys);
    }

    @Fault(
            is = "`json_array_contains` of NaN is false for what is no array",
            cure = "It is NULL, as for other numbers",
            test = "json")
    @Mend(value = "operator/scalar/JsonFunctions.jsonArrayContains", since = 5)
    public static @Nullable Boolean containsNumber(MethodHandle original, Slice json, double number) throws Throwable {
        if (Double.isFinite(number)) {
            return (Boolean) original.invokeExact(json, number);
        }
        return (Boolean) original.invokeExact(json, 0.0) == null ? null : Boolean.FALSE;
    }

    @Fault(
            is = "A variant's null is cast to an empty map, and fails as a row",
            cure = "It is NULL, as for an array",
            test = "json")
    @Mend(value = "operator/scalar/VariantToMapCast.toMap", since = 5)
    public static @Nullable Object variantAsMap(
            MethodHandle original, Object type, Object appender, Object session, Variant variant) throws Throwable {
        return variant.isNull() ? null : original.invoke(type, appender, session, variant);
    }

    @Fault.SameAs("JsonMends.variantAsMap")
    @Mend(value = "operator/scalar/VariantToRowCast.toRow", since = 5)
    public static @Nullable Object variantAsRow(
            MethodHandle original, Object type, Object appender, Object session, Variant variant) throws Throwable {
        return variantAsMap(original, type, appender, session, variant);
    }
}
