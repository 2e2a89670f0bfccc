package dev.weft.sql.spi.table;

import com.google.common.collect.Iterators;
import dev.weft.sql.spi.statement.ResultRows;
import io.trino.spi.Page;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SourcePage;
import java.util.Iterator;
import java.util.List;

/** Makes pages from rows that compute only the columns asked for, and only when their page is made. */
public final class RowSource implements ConnectorPageSource {
    public interface Row {
        Object get(String column);
    }

    private final List<ColumnMetadata> columns;
    private final Iterator<List<Row>> pages;
    private long completedBytes;
    private long readNanos;

    public RowSource(List<ColumnMetadata> columns, Iterator<Row> rows, int rowsPerPage) {
        this.columns = columns;
        this.pages = Iterators.partition(rows, rowsPerPage);
    }

    @Override
    public SourcePage getNextSourcePage() {
        if (isFinished()) {
            return null;
        }
        long start = System.nanoTime();
        List<List<Object>> values = pages.next().stream()
                .map(row -> columns.stream()
                        .map(column -> row.get(column.getName()))
                        .toList())
                .toList();
        Page page =
                ResultRows.toPage(columns.stream().map(ColumnMetadata::getType).toList(), values);
        completedBytes += page.getSizeInBytes();
        readNanos += System.nanoTime() - start;
        return SourcePage.create(page);
    }

    @Override
    public boolean isFinished() {
        return !pages.hasNext();
    }

    @Override
    public long getCompletedBytes() {
        return completedBytes;
    }

    @Override
    public long getReadTimeNanos() {
        return readNanos;
    }

    @Override
    public void close() {}
}
