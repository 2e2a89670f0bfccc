package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the columns of CSV whose values would all parse as numbers, but may mean something else. No single value shows that:
 * 1.250 is a fraction beside 0.5 but not beside 3,50, and +47 is a number beside -3.
 */
final class NumberDoubts {
    private final char delimiter;
    private final Conventions conventions;
    private final List<Column> columns;

    private static final class Column {
        boolean fitsComma;
        boolean fitsPoint = true;
        boolean hasWholes;
        boolean hasLastZero;
        boolean hasOnlyCodes = true;
        Optional<Sighting> grouped = Optional.empty();
        Optional<Sighting> code = Optional.empty();

        Column(boolean isMarkUnknown) {
            fitsComma = isMarkUnknown;
        }

        boolean isSettled() {
            return !fitsComma && !hasOnlyCodes;
        }
    }

    NumberDoubts(int width, char delimiter, Conventions conventions) {
        this.delimiter = delimiter;
        this.conventions = conventions;
        columns = Stream.generate(() -> new Column(conventions.mark() == DecimalMark.UNKNOWN))
                .limit(width)
                .toList();
    }

    void add(CsvRecords record) {
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            Slice field = column.isSettled() ? null : record.field(index);
            if (field != null) {
                add(column, ValueSyntax.trim(field), record);
            }
        }
    }

    private void add(Column column, Slice word, CsvRecords record) {
        if (NumberForms.afterDigits(word, 0) == word.length()) {
            column.hasWholes |= word.length() > 0;
        } else if (NumberForms.mayBeCode(word)) {
            column.code = column.code.or(() -> Optional.of(record.sighting(word)));
        } else if (NumberForms.isPlain(word) && word.indexOfByte('.') < 0) {
            column.hasWholes = true;
            column.hasOnlyCodes = false;
        } else if (word.indexOfByte('.') >= 0 || word.indexOfByte(',') >= 0 || !column.fitsComma) {
            addMarked(column, word, record);
        } else if (!isMissing(word)) {
            column.hasOnlyCodes = false;
            column.fitsComma = DecimalMark.COMMA.spells(word.toStringUtf8());
            column.fitsPoint &= column.fitsComma;
        }
    }

    private void addMarked(Column column, Slice word, CsvRecords record) {
        if (isMissing(word)) {
            return;
        }
        String text = word.toStringUtf8();
        column.hasOnlyCodes = false;
        column.fitsComma &= DecimalMark.COMMA.spells(text);
        column.fitsPoint &= DecimalMark.POINT.spells(text);
        if (word.indexOfByte('.') >= 0) {
            column.grouped = column.grouped.or(() -> Optional.of(record.sighting(word)));
            column.hasLastZero |= text.endsWith("0");
        }
    }

    private boolean isMissing(Slice word) {
        return conventions.isNull(word) || Conventions.mayMeanNull(word);
    }

    /** @param isDeclared whether a table says that the column holds numbers */
    Optional<CsvSurvey.Doubt> about(int index, boolean isDeclared) {
        Column column = columns.get(index);
        if (column.hasOnlyCodes && column.code.isPresent() && !conventions.codesAreNumbers()) {
            return Optional.of(new CsvSurvey.Doubt(column.code.get(), TextReader.MAY_BE_CODE));
        }
        return column.grouped
                .filter(_ -> mayGroupThousands(column, isDeclared))
                .map(value -> new CsvSurvey.Doubt(
                        value, "may have a point between its thousands; say which with --decimal-mark comma or point"));
    }

    private boolean mayGroupThousands(Column column, boolean isDeclared) {
        if (!column.fitsComma || !column.fitsPoint) {
            return false;
        }
        // Between commas, a table's own unload may have the text 3,50 beside the decimal 1.250. It never has 980 beside
        // that.
        boolean mayBeUnloaded = isDeclared && delimiter == ',' && !column.hasWholes;
        if (columns.stream().anyMatch(other -> other.fitsComma && !other.fitsPoint)) {
            return !mayBeUnloaded;
        }
        // A program that prints 1.250 for a fraction prints 980.000 too.
        return columns.stream().noneMatch(other -> other.fitsPoint && !other.fitsComma)
                && (delimiter == ';' || (column.hasWholes && column.hasLastZero));
    }
}
