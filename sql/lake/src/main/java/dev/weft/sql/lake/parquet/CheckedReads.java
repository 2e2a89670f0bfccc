package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;

import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.ReadFields;
import dev.weft.sql.lake.folder.BatchLimit;
import dev.weft.sql.lake.folder.CheckedValues;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.RowGroups;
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
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        ForeignParquet.Skipping reader = start -> RowGroups.isSkipped(hive.createPageSource(
                transaction,
                BatchLimit.of(1, session),
                rowGroupAt(start, part),
                table,
                credentials,
                columns,
                filter,
                memory));
        ConnectorSession limited = BatchLimit.of(checkFile(part, (HiveTableHandle) table, read, reader), session);
        return CheckedValues.of(
                part.getPath(),
                read.stream()
                        .map(column -> new ColumnMetadata(column.getName(), column.getType()))
                        .toList(),
                hive.createPageSource(transaction, limited, split, table, credentials, columns, filter, memory));
    }

    /** Returns how many rows a batch may have. */
    private int checkFile(
            HiveSplit part, HiveTableHandle table, List<HiveColumnHandle> read, ForeignParquet.Skipping reader) {
        Map<String, HiveType> types = table.getDataColumns().stream()
                .collect(Collectors.toMap(HiveColumnHandle::getName, HiveColumnHandle::getHiveType));
        var fields = ReadFields.byName(read.stream().map(CheckedReads::pathOf).toList());
        Location location = Location.of(part.getPath());
        return Footers.with(folder, location, part.getEstimatedFileSize(), file -> {
            ParquetMetastore.hiveTypes(location, file.columns(types::containsKey))
                    .forEach((name, type) -> {
                        if (!type.equals(types.get(name))) {
                            throw refusal("The column %s is %s in %s, but %s in other files"
                                    .formatted(name, type, location.fileName(), types.get(name)));
                        }
                    });
            return file.check(fields, part.getStart(), part.getStart() + part.getLength(), reader);
        });
    }

    private static List<String> pathOf(HiveColumnHandle column) {
        return Stream.concat(
                        Stream.of(column.getBaseColumnName()),
                        column.getHiveColumnProjectionInfo().stream()
                                .flatMap(field -> field.getDereferenceNames().stream()))
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toList();
    }

    private static HiveSplit rowGroupAt(long start, HiveSplit part) {
        return new HiveSplit(
                part.getPartitionName(),
                part.getPath(),
                start,
                1,
                part.getEstimatedFileSize(),
                part.getFileModifiedTime(),
                part.getSchema(),
                part.getPartitionKeys(),
                part.getReadBucketNumber(),
                part.getTableBucketNumber(),
                part.isForceLocalScheduling(),
                part.getHiveColumnCoercions(),
                part.getBucketConversion(),
                part.getBucketValidation(),
                part.getAcidInfo(),
                part.getSplitWeight());
    }
}
