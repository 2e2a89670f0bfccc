package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import java.util.Optional;

/**
 * What some of a column's values say about its type. Those of any pieces add up, in any order.
 *
 * @param types the {@link TypeGuess}es that all values fit, except those that may mean NULL
 * @param missing the first value that may mean NULL
 * @param numbers how many values a person would read as numbers
 * @param words how many others there are
 * @param stray the first value that is no number as it stands
 */
public record ColumnGuess(
        long types, Optional<Sighting> missing, long numbers, long words, Optional<Sighting> stray, TextMarks marks) {
    public static final ColumnGuess UNSEEN =
            new ColumnGuess(TypeGuess.ALL, Optional.empty(), 0, 0, Optional.empty(), TextMarks.NONE);

    public ColumnGuess and(ColumnGuess other) {
        return new ColumnGuess(
                types & other.types,
                Sighting.earlier(missing, other.missing),
                numbers + other.numbers,
                words + other.words,
                Sighting.earlier(stray, other.stray),
                marks.and(other.marks));
    }

    /** The value that keeps a column of mostly numbers from being one. */
    public Optional<Sighting> strayAmongNumbers() {
        return stray.filter(_ -> numbers > words);
    }

    /** Takes in the values of one column of one piece. */
    static final class Builder {
        private final String file;
        private final Conventions conventions;
        private long types = TypeGuess.ALL;
        private Optional<Sighting> missing = Optional.empty();
        private long numbers;
        private long words;
        private TextMarks marks = TextMarks.NONE;
        private Optional<Sighting> stray = Optional.empty();

        Builder(String file, Conventions conventions) {
            this.file = file;
            this.conventions = conventions;
        }

        void add(TextRows rows, int column) {
            Slice text = rows.field(column);
            if (text != null) {
                marks = marks.with(rows, column, text);
                add(text, rows.form(column), rows.line());
            }
        }

        private void add(Slice text, TextRows.Form form, long line) {
            Slice word = ValueSyntax.trim(text);
            if (word.length() == 0 || conventions.isNull(text)) {
                return;
            }
            boolean isString = form == TextRows.Form.JSON_STRING;
            if (form != TextRows.Form.QUOTED && Conventions.mayMeanNull(text)) {
                missing = missing.or(() -> Optional.of(Sighting.of(file, line, text)));
                // Among other strings, it may be just one more.
                types &= isString ? ~TypeGuess.TIMES : TypeGuess.ALL;
                return;
            }
            Slice numeral = conventions.numeral(word, form);
            types = TypeGuess.narrow(isString ? types & TypeGuess.OF_STRINGS : types, text, numeral);
            if (TypeGuess.allowsNumbers(types)
                    || (!isString && NumberForms.isPlain(numeral) && !NumberForms.isCode(numeral))) {
                numbers++;
                return;
            }
            if (NumberForms.isDressed(word)) {
                numbers++;
            } else {
                words++;
            }
            if (stray.isEmpty()) {
                stray = Optional.of(Sighting.of(file, line, text));
            }
        }

        ColumnGuess build() {
            return new ColumnGuess(types, missing, numbers, words, stray, marks);
        }
    }
}
