package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import java.util.List;

/** CSV records, each of which must have one field for each column. */
public record CsvRows(CsvRecords records, List<String> names) implements TextRows {
    /** Moves to the next record. It skips blank lines, except in a file of one column, where they are NULLs. */
    @Override
    public boolean next() {
        while (records.next()) {
            records.checkIsWellFormed();
            if (records.fields() == names.size()) {
                if (repeatsHeader()) {
                    throw fault(0, "the header is repeated; give the files one by one instead of joining them");
                }
                return true;
            }
            if (!records.isBlank()) {
                throw fault(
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
        return records.field(column);
    }

    @Override
    public Form form(int column) {
        return records.isQuoted(column) ? Form.QUOTED : Form.BARE;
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
        return records.fault((column + 1) + (column < names.size() ? " (" + names.get(column) + ")" : ""), problem);
    }

    private String likelyCause() {
        if (records.spansLines()) {
            return "; its quotes join several lines, so add --quotes none if they are text";
        }
        return names.size() == 1 ? "; if the first line is a title, leave it out" : "";
    }

    /**
     * Whether the current record is the header again. Files that were joined end to end repeat it, perhaps after a byte
     * order mark.
     */
    private boolean repeatsHeader() {
        for (int column = names.size() - 1; column >= 0; column--) {
            Slice text = records.field(column);
            String name = names.get(column);
            if (text == null
                    || text.length() < name.length()
                    || isLongerWord(text, name)
                    || !text.toStringUtf8().replace("\uFEFF", "").strip().equalsIgnoreCase(name)) {
                return false;
            }
        }
        return names.size() > 1;
    }

    /** Spares most rows the making of a string: plain text that nothing pads is the name only if it has the name's length. */
    private static boolean isLongerWord(Slice text, String name) {
        return text.length() > name.length()
                && text.getByte(0) > ' '
                && text.getByte(text.length() - 1) > ' '
                && SliceUtf8.isAscii(text);
    }
}
