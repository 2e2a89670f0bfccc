package dev.weft.sql.io.load.text;

import dev.weft.sql.io.load.text.Spellings.Kind;
import dev.weft.sql.io.load.text.Spellings.Sign;
import dev.weft.sql.io.load.text.TextRows.Form;
import dev.weft.sql.tables.parquet.StoredType;
import io.airlift.slice.Slice;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Gathers the {@link Spellings} of one piece. */
final class SpellingSurvey {
    private static final Pattern INFINITY = Pattern.compile("(?i)[-+]?inf(?:inity)?");

    private interface Surveyor {
        void add(Slice text, Form form);
    }

    private final TextRows rows;
    private final Conventions conventions;
    private final BooleanSupplier rowIsLoaded;
    private final List<Surveyor> columns = new ArrayList<>();
    private final List<Spellings> found = new ArrayList<>();

    /** A row that is set aside may raise a doubt about the others, but cannot end one. */
    SpellingSurvey(TextRows rows, List<Type> types, Conventions conventions, BooleanSupplier rowIsLoaded) {
        this.rows = rows;
        this.conventions = conventions;
        this.rowIsLoaded = rowIsLoaded;
        for (Type type : types) {
            columns.add(surveyor(rows.names().get(columns.size()), type));
        }
    }

    void addCurrentRow() {
        for (int column = 0; column < columns.size(); column++) {
            Slice text = rows.field(column);
            if (text != null && rows.form(column) != Form.FOLDER) {
                try {
                    columns.get(column).add(ValueSyntax.trim(text), rows.form(column));
                } catch (IllegalArgumentException _) {
                    // A malformed array or object is reported when its row is read.
                }
            }
        }
    }

    List<Spellings> found() {
        return found.stream().filter(place -> !place.seen().isEmpty()).toList();
    }

    private Surveyor surveyor(String column, Type type) {
        List<Surveyor> parts = StoredType.parts(type).stream()
                .map(part -> surveyor(column, part))
                .toList();
        return switch (type) {
            case ArrayType _ -> (text, _) -> addElements(parts.getFirst(), text);
            case MapType _ ->
                (text, _) -> ValueSyntax.forEachMember(text, (key, value) -> {
                    parts.getFirst().add(ValueSyntax.trim(key), Form.JSON_STRING);
                    addInside(parts.getLast(), value);
                });
            case RowType row -> ofRow(FieldParser.fieldNames(row), parts);
            case DateType _, TimestampType _, TimestampWithTimeZoneType _ -> new Leaf(column, Kind.TIME);
            case VarbinaryType _ -> new Leaf(column, Kind.BINARY);
            default -> new Leaf(column, FieldParser.isNumber(type) ? Kind.NUMBER : Kind.OTHER);
        };
    }

    private static Surveyor ofRow(List<String> names, List<Surveyor> fields) {
        return (text, _) -> ValueSyntax.forEachMember(text, (key, value) -> {
            int field = names.indexOf(key.toStringUtf8().toLowerCase(Locale.ROOT));
            if (field >= 0) {
                addInside(fields.get(field), value);
            }
        });
    }

    /** Once a vector has shown a fraction, only strings could still raise a doubt. */
    private static void addElements(Surveyor elements, Slice array) {
        if (!(elements instanceof Leaf leaf && leaf.seen.containsKey(Sign.NO_CODE)) || array.indexOfByte('"') >= 0) {
            ValueSyntax.elements(array).forEach(element -> addInside(elements, element));
        }
    }

    private static void addInside(Surveyor place, Slice value) {
        if (value.length() > 0 && value.getByte(0) == '"') {
            if (!(place instanceof Leaf leaf && leaf.isSettled())) {
                place.add(ValueSyntax.trim(ValueSyntax.quotedElement(value)), Form.JSON_STRING);
            }
        } else if (!ValueSyntax.isNullElement(value)) {
            place.add(value, Form.JSON_VALUE);
        }
    }

    private static boolean isSurelyNumber(String text) {
        return NumberForms.isNumeral(text) || INFINITY.matcher(text).matches();
    }

    private final class Leaf implements Surveyor {
        private final Kind kind;
        private final Map<Sign, Sighting> seen = new EnumMap<>(Sign.class);

        Leaf(String column, Kind kind) {
            this.kind = kind;
            found.add(new Spellings(new Spellings.Place(column, found.size(), kind), seen));
        }

        @Override
        public void add(Slice word, Form form) {
            if (word.length() == 0 || isSettled() || conventions.isNull(word) || Conventions.mayMeanNull(word)) {
                return;
            }
            if (kind == Kind.TIME) {
                TimeSpellings.signOfOrder(word).ifPresent(sign -> note(sign, word));
            } else if (kind == Kind.BINARY) {
                BinaryText.signOf(word.toStringAscii()).ifPresent(sign -> note(sign, word));
            } else if (NumberForms.afterDigits(word, 0) == word.length()) {
                note(Sign.WHOLE, word);
            } else if (NumberForms.mayBeCode(word) && (form != Form.JSON_VALUE || word.getByte(0) == '+')) {
                note(Sign.CODE, word);
            } else if (NumberForms.isPlain(word) && word.indexOfByte('.') < 0) {
                note(Sign.WHOLE, word);
                note(Sign.NO_CODE, word);
            } else if (form != Form.JSON_VALUE) {
                addMarked(word);
            } else if (!seen.containsKey(Sign.NO_CODE) && isSurelyNumber(word.toStringAscii())) {
                // JSON's own numbers are certain, and say nothing about the decimal mark in its strings.
                note(Sign.NO_CODE, word);
            }
        }

        boolean isSettled() {
            return seen.containsKey(Sign.ONLY_POINT)
                    || seen.containsKey(Sign.WORD)
                    || seen.containsKey(Sign.ONLY_HEX)
                    || (kind == Kind.BINARY && conventions.binary() != BinaryText.UNKNOWN)
                    || (conventions.mark() != DecimalMark.UNKNOWN && seen.containsKey(Sign.NO_CODE));
        }

        private void addMarked(Slice word) {
            String text = word.toStringUtf8();
            boolean fitsComma = DecimalMark.COMMA.spells(text);
            boolean fitsPoint = DecimalMark.POINT.spells(text);
            if (!fitsComma && !fitsPoint) {
                if (isSurelyNumber(text)) {
                    note(Sign.NO_CODE, word);
                } else if (kind == Kind.OTHER) {
                    note(Sign.WORD, word);
                }
                return;
            }
            note(Sign.NO_CODE, word);
            if (fitsComma != fitsPoint) {
                note(fitsComma ? Sign.ONLY_COMMA : Sign.ONLY_POINT, word);
            } else if (text.contains(".")) {
                note(Sign.POINT_OR_GROUP, word);
                if (text.endsWith("0")) {
                    note(Sign.LAST_ZERO, word);
                }
            }
        }

        private void note(Sign sign, Slice example) {
            if (!seen.containsKey(sign) && (!sign.endsDoubts() || rowIsLoaded.getAsBoolean())) {
                seen.put(sign, Sighting.of(rows.file(), rows.line(), example));
            }
        }
    }
}
