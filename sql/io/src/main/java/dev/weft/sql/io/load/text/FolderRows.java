package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Map;

/**
 * A file's rows, with the values that its folders give to the columns that a row lacks. A NULL in the file is the file's own value.
 *
 * @param names the file's own columns, and after them any that only folders name
 * @param values by column; a value may be null
 */
public record FolderRows(TextRows own, List<String> names, Map<String, String> values) implements TextRows {
    @Override
    public boolean next() {
        return own.next();
    }

    @Override
    public boolean has(int column) {
        return own.has(column) || isFromFolder(column);
    }

    @Override
    public Slice field(int column) {
        if (own.has(column)) {
            return own.field(column);
        }
        String value = values.get(names.get(column));
        return value == null ? null : Slices.utf8Slice(value);
    }

    @Override
    public Form form(int column) {
        return own.has(column) ? own.form(column) : Form.FOLDER;
    }

    @Override
    public String file() {
        return own.file();
    }

    @Override
    public long line() {
        return own.line();
    }

    @Override
    public Slice record() {
        return own.record();
    }

    @Override
    public TextException fault(int column, String problem) {
        return isFromFolder(column)
                ? TextException.ofFolder(own.file(), names.get(column), problem)
                : own.fault(column, problem);
    }

    private boolean isFromFolder(int column) {
        return !own.has(column) && values.containsKey(names.get(column));
    }
}
