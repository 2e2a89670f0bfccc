package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.SourceColumn;

/** How often a column is NULL, and for dates, which parts of the year it has. Those of any parts of a source add up to the same whole. */
final class ColumnCoverage {
    private static final int PARTS_OF_YEAR = 12;

    @JsonProperty
    private long nulls;

    /** Which twelfths of the year occur, with one bit for each. */
    @JsonProperty
    private int partsOfYear;

    void add(SourceColumn.Kind kind, Cells cells, int[] rows) {
        boolean dated = kind == SourceColumn.Kind.DATE || kind == SourceColumn.Kind.TIMESTAMP;
        if (!dated && !cells.mayHaveNull()) {
            return;
        }
        for (int row : rows) {
            if (cells.isNull(row)) {
                nulls++;
            } else if (dated && !spansTheYear()) {
                partsOfYear |= 1 << CalendarCycle.YEAR.part(cells.number(row), PARTS_OF_YEAR);
            }
        }
    }

    void add(ColumnCoverage other) {
        nulls += other.nulls;
        partsOfYear |= other.partsOfYear;
    }

    long nulls() {
        return nulls;
    }

    boolean spansTheYear() {
        return partsOfYear == (1 << PARTS_OF_YEAR) - 1;
    }
}
