package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;

import dev.weft.sql.lake.folder.BatchLimit;
import dev.weft.sql.lake.folder.CheckedValues;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.Location;
import io.trino.metastore.HiveType;
import io.trino.plugin.hive.HiveColumnHandle;
import io.trino.plugin.hive.HiveSplit;
import io.trino.plugin.hive.HiveTableHandle;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.MemoryContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks each file as it is read. The table's types come from a sample of its files, and Hive would force any other file into them. Nor does
 * it compare the pages' checksums, or look whether a page fits in memory and a value is one of its type.
 */
record CheckedReads(LakeFolder folder, ConnectorPageSourceProvider hive) implements ConnectorPageSourceProvider {
    @Override
    public ConnectorPageSource createPageSource(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorSplit split,
            ConnectorTableHandle table,
            Optional<ConnectorTableCredentials> credentials,
            List<ColumnHandle> columns,
            DynamicFilter filter,
            MemoryContext memory) {
        var part = (HiveSplit) split;
        List<HiveColumnHandle> read =
                columns.stream().map(HiveColumnHandle.class::cast).toList();
        ConnectorSession limited = BatchLimit.of(checkFile(part, (HiveTableHandle) table, read), session);
        return CheckedValues.of(
                part.getPath(),
                read.stream()
                        .map(column -> new ColumnMetadata(column.getName(), column.getType()))
                        .toList(),
                hive.createPageSource(transaction, limited, split, table, credentials, columns, filter, memory));
    }

    /** Returns how many rows a batch may have. */
    private int checkFile(HiveSplit part, HiveTableHandle table, List<HiveColumnHandle> read) {
        Map<String, HiveType> types = table.getDataColumns().stream()
                .collect(Collectors.toMap(HiveColumnHandle::getName, HiveColumnHandle::getHiveType));
        Set<String> names =
                read.stream().map(HiveColumnHandle::getBaseColumnName).collect(Collectors.toSet());
        Location location = Location.of(part.getPath());
        return Footers.with(folder, location, part.getEstimatedFileSize(), file -> {
            ParquetMetastore.hiveTypes(location, file.columns(types::containsKey))
                    .forEach((name, type) -> {
                        if (!type.equals(types.get(name))) {
                            throw refusal("The column %s is %s in %s, but %s in other files"
                                    .formatted(name, type, location.fileName(), types.get(name)));
                        }
                    });
            return file.check((name, _) -> names.contains(name), part.getStart(), part.getStart() + part.getLength());
        });
    }
}
