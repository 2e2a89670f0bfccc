package dev.weft.sql.io.load.text;

import com.google.common.primitives.ImmutableIntArray;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.stream.IntStream;

/**
 * CSV records, each of which must have one field for each column.
 *
 * @param header the names of the fields
 * @param names the same names, in the order of the columns that are wanted
 * @param fields which field each column is
 */
public record CsvRows(
        CsvRecords records, List<String> header, List<String> names, ImmutableIntArray fields, HeaderNames known)
        implements TextRows {
    public CsvRows(CsvRecords records, List<String> names) {
        this(records, names, names);
    }

    public CsvRows(CsvRecords records, List<String> header, List<String> names) {
        this(
                records,
                header,
                names,
                ImmutableIntArray.copyOf(
                        header.equals(names)
                                ? IntStream.range(0, names.size())
                                : names.stream().mapToInt(header::indexOf)),
                new HeaderNames(header));
    }

    /** Moves to the next record. It skips blank lines, except in a file of one column, where they are NULLs. */
    @Override
    public boolean next() {
        while (records.next()) {
            records.checkIsWellFormed();
            if (records.fields() == names.size()) {
                if (known.repeatIn(records::field) == HeaderNames.Repeat.SAME_ORDER) {
                    throw faultInField(0, "the header is repeated; give the files one by one instead of joining them");
                }
                return true;
            }
            if (!records.isBlank()) {
                throw faultInField(
                        Math.min(records.fields(), names.size()),
                        "the header has " + names.size() + " fields, but this record has " + records.fields()
                                + likelyCause());
            }
        }
        return false;
    }

    @Override
    public boolean has(int column) {
        return column < names.size();
    }

    @Override
    public Slice field(int column) {
        return records.field(fields.get(column));
    }

    @Override
    public Form form(int column) {
        return records.isQuoted(fields.get(column)) ? Form.QUOTED : Form.BARE;
    }

    @Override
    public String file() {
        return records.file();
    }

    @Override
    public long line() {
        return records.line();
    }

    @Override
    public Slice record() {
        return records.text();
    }

    @Override
    public TextException fault(int column, String problem) {
        return faultInField(fields.get(column), problem);
    }

    private TextException faultInField(int field, String problem) {
        return records.fault((field + 1) + (field < header.size() ? " (" + header.get(field) + ")" : ""), problem);
    }

    private String likelyCause() {
        if (records.spansLines()) {
            return "; its quotes join several lines, so add --quotes none if they are text";
        }
        return names.size() == 1 ? "; if the first line is a title, leave it out" : "";
    }
}
