package dev.weft.server.unload;

import static io.trino.spi.type.VarcharType.VARCHAR;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.ValueSyntax;
import io.airlift.slice.Slices;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The types of a result's columns, from the signatures that the protocol sends. */
final class ResultTypes {
    private static final Map<String, Type> PLAIN = Maps.uniqueIndex(
            List.of(
                    BooleanType.BOOLEAN,
                    TinyintType.TINYINT,
                    SmallintType.SMALLINT,
                    IntegerType.INTEGER,
                    BigintType.BIGINT,
                    RealType.REAL,
                    DoubleType.DOUBLE,
                    DateType.DATE,
                    VarbinaryType.VARBINARY,
                    UuidType.UUID),
            Type::getBaseName);

    /** The types whose values the server sends as the text that a cast reads back. */
    private static final Set<String> AS_TEXT = Set.of(
            "varchar",
            "char",
            "unknown",
            "ipaddress",
            "time with time zone",
            "interval day to second",
            "interval year to month");

    /** Stands for the type JSON, whose class is not published. The server sends such a value as its text. */
    static final Type JSON = VarcharType.createVarcharType(VarcharType.MAX_LENGTH);

    private ResultTypes() {}

    static Type of(JsonNode signature) {
        String name = signature.path("rawType").asText().toLowerCase(Locale.ROOT);
        List<JsonNode> arguments = signature
                .path("arguments")
                .valueStream()
                .map(argument -> argument.path("value"))
                .toList();
        return switch (name) {
            case "array" -> new ArrayType(of(arguments.getFirst()));
            case "json" -> JSON;
            case "map" -> map(of(arguments.getFirst()), of(arguments.getLast()));
            case "row" -> row(arguments);
            case "decimal" ->
                DecimalType.createDecimalType(
                        arguments.getFirst().asInt(), arguments.getLast().asInt());
            case "time" -> TimeType.createTimeType(arguments.getFirst().asInt());
            case "timestamp" ->
                TimestampType.createTimestampType(arguments.getFirst().asInt());
            case "timestamp with time zone" ->
                TimestampWithTimeZoneType.createTimestampWithTimeZoneType(
                        arguments.getFirst().asInt());
            default -> {
                if (!PLAIN.containsKey(name) && !AS_TEXT.contains(name)) {
                    throw new CommandException("a file cannot hold values of the type " + name
                            + "; convert them in a --query" + (name.equals("matrix") ? " with to_array" : ""));
                }
                yield PLAIN.getOrDefault(name, VARCHAR);
            }
        };
    }

    /** The server sends a key as text, which for an array or a row does not tell one value from another. */
    private static Type map(Type key, Type value) {
        if (key instanceof ArrayType || key instanceof MapType || key instanceof RowType) {
            throw new CommandException("a file cannot hold a map whose keys are of the type " + key.getBaseName()
                    + "; convert it in a --query with map_entries");
        }
        return new MapType(key, value, new TypeOperators());
    }

    private static Type row(List<JsonNode> fields) {
        RowType row = RowType.from(IntStream.range(0, fields.size())
                .mapToObj(index -> RowType.field(
                        fields.get(index).at("/fieldName/name").asText("field" + (index + 1)),
                        of(fields.get(index).path("typeSignature"))))
                .toList());
        if (Set.copyOf(FieldParser.fieldNames(row)).size() < fields.size()) {
            throw new CommandException("a file cannot hold a row with two fields of one name; cast it in a --query");
        }
        return row;
    }

    /** Returns the text of a JSON value, unless a load would refuse it. */
    static String loadableJson(String text) {
        try {
            ValueSyntax.json(Slices.utf8Slice(text));
            return text;
        } catch (IllegalArgumentException e) {
            throw new CommandException("a JSON value is too large to be read back from text; unload to Parquet", e);
        }
    }

    /**
     * Refuses a time that stands for two instants. The server writes an instant as the time on its zone's clocks, which
     * show one hour twice each year.
     */
    static void checkIsOneInstant(String text) {
        String[] parts = text.split(" ");
        if (ZoneId.of(parts[2])
                        .getRules()
                        .getValidOffsets(
                                LocalDateTime.parse(parts[0] + "T" + parts[1].substring(0, "00:00:00".length())))
                        .size()
                > 1) {
            throw new CommandException(
                    "the clocks showed " + text + " twice; use a --query that converts the column AT TIME ZONE 'UTC'");
        }
    }
}
