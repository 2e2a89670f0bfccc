package dev.weft.sql.io.load.text;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.weft.sql.io.load.text.TextRows.Form.JSON_STRING;
import static dev.weft.sql.io.load.text.TextRows.Form.JSON_VALUE;

import io.airlift.slice.Slice;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads arrays, maps and rows that are written as JSON. A value inside them is kept or refused just as a column's value is. */
final class NestedParsers {
    private static final ScopedValue<int[]> OMITTED_FIELDS = ScopedValue.newInstance();

    /** A piece of a list that has single quotes, as Python and DuckDB print one. */
    private static final Pattern IN_SINGLE_QUOTES = Pattern.compile("(?s)'.*|.*'\\)?");

    /** Between braces, a lone apostrophe is part of a word, since PostgreSQL quotes none. */
    private static final Pattern PAIR_OF_QUOTES = Pattern.compile("(?s)(?>.*?[{,(]\\s*+b?').*'\\)?\\s*+[,:}]");

    /** Python's words for NULL, and numbers with spaces between them, as NumPy prints a whole array. */
    private static final Pattern PYTHONS_VALUES =
            Pattern.compile("(?s)(?:None|nan|NaT|<NA>)(?:\\s.*)?|-?\\d[-+.e\\d]*+\\s[-+.e\\d\\s]++");

    private NestedParsers() {}

    /** Runs the parsers of one record, which share one count of the fields that it leaves out. */
    static void inOneRecord(Runnable parsing) {
        ScopedValue.where(OMITTED_FIELDS, new int[1]).run(parsing);
    }

    static FieldParser arrayOf(ArrayType type, Conventions conventions) {
        FieldParser parser = inside(type.getElementType(), conventions);
        return (text, _, out) -> {
            Slice array = ValueSyntax.trim(text);
            List<Slice> elements = ValueSyntax.elements(array);
            if (FieldParser.holdsText(type.getElementType())
                    && (array.getByte(0) == '['
                            || PAIR_OF_QUOTES.matcher(array.toStringUtf8()).lookingAt())) {
                elements.forEach(element -> checkIsOneText(element, array));
            }
            ((ArrayBlockBuilder) out)
                    .buildEntry(entry -> elements.forEach(element -> parser.parse(element, JSON_VALUE, entry)));
        };
    }

    /** Bare words are texts, as PostgreSQL writes them between braces. Other programs' quotes and NULLs would become text too. */
    private static void checkIsOneText(Slice element, Slice array) {
        if (element.getByte(0) == '"') {
            return;
        }
        String bare = element.toStringUtf8();
        if (IN_SINGLE_QUOTES.matcher(bare).matches()
                || (array.getByte(0) == '[' && PYTHONS_VALUES.matcher(bare).matches())) {
            throw new Misreading(
                    Sighting.shortened(array)
                            + " is a list as Python or DuckDB prints it; write it as JSON, with json.dumps or to_json, or use Parquet");
        }
    }

    static FieldParser mapOf(MapType type, Conventions conventions) {
        FieldParser keys = FieldParser.of(type.getKeyType(), conventions);
        FieldParser values = inside(type.getValueType(), conventions);
        return (text, _, out) -> {
            // Keys that are spelled differently may still be the same value. Only building a map finds that out.
            MapBlockBuilder map = type.createBlockBuilder(null, 1).strictNotDistinctFrom();
            map.buildEntry((keysOut, valuesOut) -> ValueSyntax.forEachMember(text, (key, value) -> {
                keys.parse(key, JSON_STRING, keysOut);
                values.parse(value, JSON_VALUE, valuesOut);
            }));
            out.append(map.buildValueBlock(), 0);
        };
    }

    /** Fields are matched by name as columns are, and those that an object lacks are NULL. */
    static FieldParser rowOf(RowType type, Conventions conventions) {
        List<String> names = FieldParser.fieldNames(type);
        List<FieldParser> parsers = type.getFields().stream()
                .map(field -> inside(field.getType(), conventions))
                .toList();
        int[] widths =
                type.getFieldTypes().stream().mapToInt(NestedParsers::fieldsIn).toArray();
        return (text, _, out) -> {
            var fields = new Slice[names.size()];
            ValueSyntax.forEachMember(text, (key, value) -> {
                int field = names.indexOf(key.toStringUtf8().toLowerCase(Locale.ROOT));
                checkArgument(field >= 0 && fields[field] == null);
                fields[field] = value;
            });
            ((RowBlockBuilder) out).buildEntry(entry -> {
                for (int field = 0; field < fields.length; field++) {
                    if (fields[field] == null) {
                        countOmitted(1 + widths[field]);
                        entry.get(field).appendNull();
                    } else {
                        parsers.get(field).parse(fields[field], JSON_VALUE, entry.get(field));
                    }
                }
            });
        };
    }

    /** Reads a value as it stands inside JSON. A string loses its quotes, unless it is wanted as JSON. */
    private static FieldParser inside(Type type, Conventions conventions) {
        FieldParser parser = FieldParser.of(type, conventions);
        boolean verbatim = FieldParser.isJson(type);
        int width = fieldsIn(type);
        return (text, _, out) -> {
            if (ValueSyntax.isNullElement(text)) {
                countOmitted(width);
                out.appendNull();
            } else if (text.getByte(0) == '"' && !verbatim) {
                parser.parse(ValueSyntax.quotedElement(text), JSON_STRING, out);
            } else {
                parser.parse(text, JSON_VALUE, out);
            }
        };
    }

    /** How many fields a NULL of this type makes NULL as well. */
    private static int fieldsIn(Type type) {
        return type instanceof RowType row
                ? row.getFieldTypes().stream()
                        .mapToInt(field -> 1 + fieldsIn(field))
                        .sum()
                : 0;
    }

    /** A record's text does not bound the memory of the fields that it leaves out, so those are counted. */
    private static void countOmitted(int fields) {
        if (fields > 0 && OMITTED_FIELDS.isBound() && (OMITTED_FIELDS.get()[0] += fields) > ValueSyntax.ELEMENTS_MAX) {
            throw new Misreading("the rows inside this record leave out more than a million fields");
        }
    }
}
