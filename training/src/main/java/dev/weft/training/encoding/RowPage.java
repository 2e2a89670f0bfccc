package dev.weft.training.encoding;

import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * A page of rows, column by column.
 *
 * @param retyped by position, for each column that had another type when the holdout was split, the hash of a row in that type
 */
public record RowPage(int size, List<Cells> columns, Map<Integer, IntToLongFunction> retyped) {
    public RowPage(int size, List<Cells> columns) {
        this(size, columns, Map.of());
    }

    public Cells column(int position) {
        return columns.get(position);
    }

    /** The hash by which a value decides its row's side of a holdout. */
    public long sideHash(int column, int row) {
        IntToLongFunction asItWas = retyped.isEmpty() ? null : retyped.get(column);
        return asItWas == null ? columns.get(column).hash(row) : asItWas.applyAsLong(row);
    }

    public RowPage withoutLastColumn() {
        return new RowPage(size, columns.subList(0, columns.size() - 1), retyped);
    }
}
