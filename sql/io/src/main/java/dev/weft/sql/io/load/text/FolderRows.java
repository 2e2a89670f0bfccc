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
public record FolderRows(TextRows file, String fileName, List<String> names, Map<String, String> values)
        implements TextRows {
    @Override
    public boolean next() {
        return file.next();
    }

    @Override
    public boolean has(int column) {
        return file.has(column) || isFromFolder(column);
    }

    @Override
    public Slice field(int column) {
        if (file.has(column)) {
            return file.field(column);
        }
        String value = values.get(names.get(column));
        return value == null ? null : Slices.utf8Slice(value);
    }

    @Override
    public long possibleTypes(int column) {
        return file.possibleTypes(column);
    }

    @Override
    public long line() {
        return file.line();
    }

    @Override
    public Slice record() {
        return file.record();
    }

    @Override
    public TextException fault(int column, String problem) {
        return isFromFolder(column)
                ? TextException.ofFolder(fileName, names.get(column), problem)
                : file.fault(column, problem);
    }

    private boolean isFromFolder(int column) {
        return !file.has(column) && values.containsKey(names.get(column));
    }
}
