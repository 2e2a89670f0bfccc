package dev.weft.sql.tables.connector.handle;

import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.parquet.BloomFilters;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.store.Lease;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorMergeTableHandle;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import java.util.Optional;

/**
 * All that a writer on any node needs to know.
 *
 * @param table as the statement saw it; when creating, a table with no rows
 * @param scan for a statement that also removes rows, the scan that finds them
 * @param ordered whether the statement sorts its rows by itself, so that they must be stored as they come
 */
public record WriteHandle(
        SchemaTableName name,
        Relation.Table table,
        List<WeftColumn> columns,
        Lease lease,
        TableOperation operation,
        Optional<ScanHandle> scan,
        boolean ordered)
        implements ConnectorOutputTableHandle, ConnectorInsertTableHandle, ConnectorMergeTableHandle {
    public WriteHandle(
            SchemaTableName name,
            Relation.Table table,
            List<WeftColumn> columns,
            Lease lease,
            TableOperation operation,
            Optional<ScanHandle> scan) {
        this(name, table, columns, lease, operation, scan, false);
    }

    public WriteHandle ofOrderedRows() {
        return new WriteHandle(name, table, columns, lease, operation, scan, true);
    }

    public TableDefinition definition() {
        return table.current().definition();
    }

    public List<FileColumn> fileColumns() {
        // A table of an earlier release may name more.
        List<String> filtered = definition().bloomFilterFields().stream()
                .limit(BloomFilters.COLUMNS_MAX)
                .toList();
        return columns.stream()
                .map(column -> column.inFile().withBloomFilter(filtered.contains(column.field())))
                .toList();
    }

    @Override
    public ConnectorTableHandle getTableHandle() {
        return scan.orElseThrow();
    }

    @Override
    public String toString() {
        return name.toString();
    }
}
