package dev.weft.training.encoding;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * A page of rows, column by column.
 *
 * @param copyNumbers if the scan has numbered each row's copies, which of them this is, from 0
 * @param retyped by position, for each column that had another type when the holdout was split, the hash of a row in that type
 */
public record RowPage(
        int size, List<Cells> columns, Optional<Cells> copyNumbers, Map<Integer, IntToLongFunction> retyped) {
    public RowPage(int size, List<Cells> columns) {
        this(size, columns, Optional.empty(), Map.of());
    }

    public Cells column(int position) {
        return columns.get(position);
    }

    /** The hash by which a value decides its row's side of a holdout. */
    public long sideHash(int column, int row) {
        IntToLongFunction asItWas = retyped.isEmpty() ? null : retyped.get(column);
        return asItWas == null ? columns.get(column).hash(row) : asItWas.applyAsLong(row);
    }

    /** The same rows, with the last column taken for the numbers of their copies. */
    public RowPage numberedByLastColumn() {
        return new RowPage(size, columns.subList(0, columns.size() - 1), Optional.of(columns.getLast()), retyped);
    }

    /** Turns the hash of a row's values into one that differs among its copies, if they are numbered. The first keeps it. */
    public long ofThisCopy(long content, int row) {
        long copy = copyOf(row);
        return copy == 0 ? content : RowHashes.combine(content, copy);
    }

    public long copyOf(int row) {
        return copyNumbers.isPresent() ? (long) copyNumbers.get().number(row) : 0;
    }
}
