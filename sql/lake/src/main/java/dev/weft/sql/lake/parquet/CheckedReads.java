package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;

import dev.weft.sql.io.load.parquet.FileType;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.ForeignParquet.Terms;
import dev.weft.sql.io.load.parquet.ReadFields;
import dev.weft.sql.lake.folder.CheckedValues;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.ReaderTerms;
import dev.weft.sql.lake.folder.RowGroups;
import io.trino.filesystem.Location;
import io.trino.plugin.hive.HiveColumnHandle;
import io.trino.plugin.hive.HiveSplit;
import io.trino.plugin.hive.HiveTableHandle;
import io.trino.plugin.hive.Schema;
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
import io.trino.spi.connector.EmptyPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.type.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks each file as it is read. Hive would force any file into the table's types. Nor does it compare the pages' checksums, or look
 * whether a page fits in memory and a value is one of its type.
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
        Location location = Location.of(part.getPath());
        // Hive parses the whole footer as it opens a file, so that is done while there is room for it.
        return Footers.with(folder.files(), location, part.getEstimatedFileSize(), file -> {
            if (!file.hasRows()) {
                return new EmptyPageSource();
            }
            var converted = new ConvertedColumns(read, readings(location, file, (HiveTableHandle) table, read));
            List<HiveColumnHandle> stored = converted.stored();
            BiFunction<Terms, HiveSplit, ConnectorPageSource> open = (terms, range) -> hive.createPageSource(
                    transaction,
                    ReaderTerms.of(terms, session),
                    range,
                    converted.unfiltered((HiveTableHandle) table),
                    credentials,
                    List.copyOf(stored),
                    converted.unfiltered(filter),
                    memory);
            Terms checked = file.check(
                    ReadFields.byName(stored.stream().map(CheckedReads::pathOf).toList()),
                    ReadFields.byName(ReaderTerms.filtered(
                                    HiveColumnHandle.class,
                                    ((HiveTableHandle) table).getCompactEffectivePredicate(),
                                    filter)
                            .map(CheckedReads::pathOf)
                            .toList()),
                    part.getStart(),
                    part.getStart() + part.getLength(),
                    start -> RowGroups.isSkipped(
                            open.apply(ReaderTerms.ONE_ROW, changed(part, start, 1, part.getSchema()))));
            return CheckedValues.of(
                    part.getPath(),
                    read.stream()
                            .map(column -> new ColumnMetadata(column.getName(), column.getType()))
                            .toList(),
                    converted.over(open.apply(checked, part)));
        });
    }

    /** Refuses a file with a column of another kind than the table's, and returns how to convert those that are read. */
    private static Map<String, FileType.Reading> readings(
            Location location, ForeignParquet file, HiveTableHandle table, List<HiveColumnHandle> read) {
        Map<String, Type> types = table.getDataColumns().stream()
                .collect(Collectors.toMap(HiveColumnHandle::getName, HiveColumnHandle::getType));
        Set<String> names =
                read.stream().map(HiveColumnHandle::getBaseColumnName).collect(Collectors.toSet());
        Map<String, FileType.Reading> readings = new HashMap<>();
        file.columns(types::containsKey).forEach((name, own) -> {
            FileType.Reading reading = own.readAs(name, types.get(name))
                    .orElseThrow(() -> refusal("The column %s is %s in %s, but %s in other files"
                            .formatted(name, own.displayName(), location.fileName(), types.get(name))));
            if (names.contains(name) && reading.conversion().isPresent()) {
                readings.put(name, reading);
            }
        });
        return readings;
    }

    private static List<String> pathOf(HiveColumnHandle column) {
        return Stream.concat(
                        Stream.of(column.getBaseColumnName()),
                        column.getHiveColumnProjectionInfo().stream()
                                .flatMap(field -> field.getDereferenceNames().stream()))
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toList();
    }

    static HiveSplit changed(HiveSplit part, long start, long length, Schema schema) {
        return new HiveSplit(
                part.getPartitionName(),
                part.getPath(),
                start,
                length,
                part.getEstimatedFileSize(),
                part.getFileModifiedTime(),
                schema,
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
