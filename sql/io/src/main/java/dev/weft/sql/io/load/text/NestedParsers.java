package dev.weft.sql.io.load.text;

import static com.google.common.base.Preconditions.checkArgument;

import io.airlift.slice.Slice;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.io.Serial;
import java.util.List;
import java.util.Locale;

/** Reads arrays, maps and rows that are written as JSON. A value inside them is kept or refused just as a column's value is. */
final class NestedParsers {
    private static final ScopedValue<int[]> OMITTED_FIELDS = ScopedValue.newInstance();

    /** A record's text does not bound the memory of the fields that it leaves out, so those are counted. */
    static final class TooManyOmissions extends RuntimeException {
        @Serial
        private static final long serialVersionUID = 1;

        TooManyOmissions() {
            super("the rows inside this record leave out more than a million fields");
        }
    }

    private NestedParsers() {}

    /** Runs the parsers of one record, which share one count of the fields that it leaves out. */
    static void inOneRecord(Runnable parsing) {
        ScopedValue.where(OMITTED_FIELDS, new int[1]).run(parsing);
    }

    static FieldParser arrayOf(ArrayType type, DateOrder order) {
        FieldParser parser = inside(type.getElementType(), order);
        return (text, out) -> {
            List<Slice> elements = ValueSyntax.elements(ValueSyntax.trim(text));
            ((ArrayBlockBuilder) out).buildEntry(entry -> elements.forEach(element -> parser.parse(element, entry)));
        };
    }

    static FieldParser mapOf(MapType type, DateOrder order) {
        FieldParser keys = FieldParser.of(type.getKeyType(), order);
        FieldParser values = inside(type.getValueType(), order);
        return (text, out) -> {
            // Keys that are spelled differently may still be the same value. Only building a map finds that out.
            MapBlockBuilder map = type.createBlockBuilder(null, 1).strictNotDistinctFrom();
            map.buildEntry((keysOut, valuesOut) -> ValueSyntax.forEachMember(text, (key, value) -> {
                keys.parse(key, keysOut);
                values.parse(value, valuesOut);
            }));
            out.append(map.buildValueBlock(), 0);
        };
    }

    /** Fields are matched by name as columns are, and those that an object lacks are NULL. */
    static FieldParser rowOf(RowType type, DateOrder order) {
        List<String> names = FieldParser.fieldNames(type);
        List<FieldParser> parsers = type.getFields().stream()
                .map(field -> inside(field.getType(), order))
                .toList();
        int[] widths =
                type.getFieldTypes().stream().mapToInt(NestedParsers::fieldsIn).toArray();
        return (text, out) -> {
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
                        parsers.get(field).parse(fields[field], entry.get(field));
                    }
                }
            });
        };
    }

    /** Reads a value as it stands inside JSON. A string loses its quotes, unless it is wanted as JSON. */
    private static FieldParser inside(Type type, DateOrder order) {
        FieldParser parser = FieldParser.of(type, order);
        boolean verbatim = FieldParser.isJson(type);
        int width = fieldsIn(type);
        return (text, out) -> {
            if (ValueSyntax.isNullElement(text)) {
                countOmitted(width);
                out.appendNull();
            } else {
                parser.parse(text.getByte(0) == '"' && !verbatim ? ValueSyntax.quotedElement(text) : text, out);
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

    private static void countOmitted(int fields) {
        if (fields > 0 && OMITTED_FIELDS.isBound() && (OMITTED_FIELDS.get()[0] += fields) > ValueSyntax.ELEMENTS_MAX) {
            throw new TooManyOmissions();
        }
    }
}
