package dev.weft.sql.lake.parquet;

import com.google.common.reflect.Reflection;
import dev.weft.sql.io.load.parquet.FileType;
import dev.weft.sql.spi.Overlay;
import io.trino.plugin.hive.HiveColumnHandle;
import io.trino.plugin.hive.HiveColumnProjectionInfo;
import io.trino.plugin.hive.HiveTableHandle;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.RowBlock;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.Map;

/**
 * Reads the columns that one file stores otherwise than its table has them. Hive is asked for each as it is stored, and with no filter
 * on it, since the file's statistics are of the stored values.
 *
 * @param wanted what the statement reads
 * @param readings by name, of the columns that need a conversion
 */
record ConvertedColumns(List<HiveColumnHandle> wanted, Map<String, FileType.Reading> readings) {
    /** What to ask Hive for. A field of a converted column is taken from the whole of it. */
    List<HiveColumnHandle> stored() {
        return wanted.stream().map(this::stored).distinct().toList();
    }

    HiveTableHandle unfiltered(HiveTableHandle table) {
        if (readings.isEmpty()) {
            return table;
        }
        return new HiveTableHandle(
                table.getSchemaName(),
                table.getTableName(),
                table.getPartitionColumns(),
                table.getDataColumns(),
                table.getCompactEffectivePredicate().filter((column, _) -> !isConverted(column)),
                table.getEnforcedConstraint(),
                table.getTablePartitioning(),
                table.getBucketFilter(),
                table.getAnalyzePartitionValues(),
                table.getTransaction());
    }

    DynamicFilter unfiltered(DynamicFilter filter) {
        return filter.getColumnsCovered().stream().anyMatch(this::isConverted) ? DynamicFilter.EMPTY : filter;
    }

    /** @param source of the {@link #stored()} columns */
    ConnectorPageSource over(ConnectorPageSource source) {
        if (readings.isEmpty()) {
            return source;
        }
        List<HiveColumnHandle> stored = stored();
        int[] channels =
                wanted.stream().map(this::stored).mapToInt(stored::indexOf).toArray();
        return Reflection.newProxy(ConnectorPageSource.class, (_, method, arguments) -> {
            Object result = Overlay.call(source, method, arguments);
            if (!(result instanceof SourcePage page)) {
                return result;
            }
            var blocks = new Block[channels.length];
            for (int index = 0; index < blocks.length; index++) {
                blocks[index] = convert(wanted.get(index), page.getBlock(channels[index]));
            }
            return SourcePage.create(new Page(page.getPositionCount(), blocks));
        });
    }

    private Block convert(HiveColumnHandle column, Block stored) {
        FileType.Reading reading = readings.get(column.getBaseColumnName());
        if (reading == null) {
            return stored;
        }
        Block values = reading.apply(stored);
        for (int field : column.getHiveColumnProjectionInfo()
                .map(HiveColumnProjectionInfo::getDereferenceIndices)
                .orElse(List.of())) {
            values = RowBlock.getRowFieldsFromBlock(values).get(field);
        }
        return values;
    }

    private boolean isConverted(ColumnHandle column) {
        return readings.containsKey(((HiveColumnHandle) column).getBaseColumnName());
    }

    private HiveColumnHandle stored(HiveColumnHandle column) {
        String name = column.getBaseColumnName();
        FileType.Reading reading = readings.get(name);
        return reading == null
                ? column
                : HiveColumnHandle.createBaseColumn(
                        name,
                        column.getBaseHiveColumnIndex(),
                        ParquetMetastore.hiveType(new ColumnMetadata(name, reading.stored())),
                        reading.stored(),
                        column.getColumnType(),
                        column.getComment());
    }
}
