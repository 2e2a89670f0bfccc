package dev.weft.training.encoding;

import java.util.List;
import java.util.Optional;

/**
 * A page of rows, column by column.
 *
 * @param copyNumbers if the scan has numbered each row's copies, which of them this is, from 0
 */
public record RowPage(int size, List<Cells> columns, Optional<Cells> copyNumbers) {
    public RowPage(int size, List<Cells> columns) {
        this(size, columns, Optional.empty());
    }

    public Cells column(int position) {
        return columns.get(position);
    }

    /** The same rows, with the last column taken for the numbers of their copies. */
    public RowPage numberedByLastColumn() {
        return new RowPage(size, columns.subList(0, columns.size() - 1), Optional.of(columns.getLast()));
    }

    /** Turns the hash of a row's values into one that differs among its copies, if they are numbered. The first keeps it. */
    public long ofThisCopy(long content, int row) {
        long copy = copyNumbers.isPresent() ? (long) copyNumbers.get().number(row) : 0;
        return copy == 0 ? content : RowHashes.combine(content, copy);
    }
}
