package dev.weft.language.bind;

import dev.weft.language.syntax.TextPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The columns of a FROM clause, or of a part of one. */
record ColumnScope(List<Column> columns) {
    static final ColumnScope EMPTY = new ColumnScope(List.of());

    /** @param merged whether USING has merged it into another column, so that only its qualified name finds it */
    record Column(String table, String name, BoundExpression meaning, boolean merged) {
        @Override
        public String toString() {
            return table.isEmpty() ? name : table + "." + name;
        }
    }

    Optional<Column> find(TextPosition position, Optional<String> table, String name) {
        List<Column> found = columns.stream()
                .filter(column -> column.name().equals(name))
                .filter(column -> table.map(column.table()::equals).orElse(!column.merged()))
                .toList();
        if (found.size() > 1) {
            String candidates = found.stream().map(Column::toString).collect(Collectors.joining(" or "));
            throw position.error("column " + name + " is ambiguous: it could be " + candidates);
        }
        return found.stream().findFirst();
    }

    ColumnScope merging(String name) {
        return new ColumnScope(columns.stream()
                .map(column ->
                        column.name().equals(name) ? new Column(column.table(), name, column.meaning(), true) : column)
                .toList());
    }

    ColumnScope plus(ColumnScope other) {
        List<Column> all = new ArrayList<>(columns);
        all.addAll(other.columns);
        return new ColumnScope(all);
    }
}
