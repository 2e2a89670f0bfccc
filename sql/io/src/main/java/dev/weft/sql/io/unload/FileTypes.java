package dev.weft.sql.io.unload;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.JsonRows;
import io.trino.spi.TrinoException;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/** Which columns a file can hold, so that a load reads them back. */
final class FileTypes {
    /** The types that Parquet holds as the text that a cast reads back. */
    static final Set<String> AS_TEXT = Set.of(
            "char",
            "unknown",
            "json",
            "number",
            "ipaddress",
            "time with time zone",
            "interval day to second",
            "interval year to month");

    private static final Set<String> PLAIN = Set.of(
            "boolean",
            "tinyint",
            "smallint",
            "integer",
            "bigint",
            "real",
            "double",
            "decimal",
            "varchar",
            "varbinary",
            "uuid",
            "date",
            "time",
            "timestamp",
            "timestamp with time zone");

    private FileTypes() {}

    static void checkColumns(FileFormat format, List<String> names, List<Type> types) {
        if (format == FileFormat.JSONL && names.size() > JsonRows.KEYS_MAX) {
            throw refusal("a load takes at most " + JsonRows.KEYS_MAX
                    + " keys from JSON; unload these columns to CSV or Parquet");
        }
        if (names.stream()
                        .filter(name -> !name.isBlank())
                        .map(name -> name.strip().toLowerCase(Locale.ROOT))
                        .distinct()
                        .count()
                < names.size()) {
            throw refusal("the query must return columns, each with a name of its own");
        }
        types.forEach(FileTypes::check);
    }

    /** A field without a name is called by its position. */
    static List<String> fieldNames(RowType row) {
        return IntStream.range(0, row.getFields().size())
                .mapToObj(index -> row.getFields().get(index).getName().orElse("field" + (index + 1)))
                .toList();
    }

    static TrinoException refusal(String reason) {
        return new TrinoException(NOT_SUPPORTED, reason);
    }

    private static void check(Type type) {
        switch (type) {
            case ArrayType array -> check(array.getElementType());
            case MapType map
            when FieldParser.isNested(map.getKeyType()) ->
                throw refusal("a file cannot hold a map whose keys are of the type "
                        + map.getKeyType().getBaseName() + "; convert it in a --query with map_entries");
            case MapType map -> List.of(map.getKeyType(), map.getValueType()).forEach(FileTypes::check);
            case RowType row
            when Set.copyOf(FieldParser.fieldNames(row)).size()
                    < row.getFields().size() ->
                throw refusal("a file cannot hold a row with two fields of one name; cast it in a --query");
            case RowType row -> row.getFieldTypes().forEach(FileTypes::check);
            default -> checkScalar(type.getBaseName().toLowerCase(Locale.ROOT));
        }
    }

    private static void checkScalar(String name) {
        if (!PLAIN.contains(name) && !AS_TEXT.contains(name)) {
            throw refusal("a file cannot hold values of the type " + name + "; convert them in a --query"
                    + (name.equals("matrix") ? " with to_array" : ""));
        }
    }
}
