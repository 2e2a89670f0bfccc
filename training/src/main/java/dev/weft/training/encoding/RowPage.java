package dev.weft.training.encoding;

import java.util.List;

/** A page of rows, column by column. */
public record RowPage(int size, List<Cells> columns) {
    public Cells column(int position) {
        return columns.get(position);
    }
}
