package dev.weft.sql.tables.connector.write;

import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import io.airlift.slice.XxHash64;
import io.trino.spi.Page;
import io.trino.spi.block.SqlRow;
import io.trino.spi.connector.BucketFunction;
import io.trino.spi.connector.ConnectorPartitioningHandle;
import io.trino.spi.connector.ConnectorTableLayout;
import io.trino.spi.connector.WriterScalingOptions;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which writer gets which rows, so that a partition or a bucket is not scattered over many small files, and a
 * file loses its rows through one writer only. Rows of a table with no layout are written where they are produced.
 *
 * @param partitionColumns how many of the routing columns, from the first, are partition columns
 * @param bucketColumns the positions of the bucket columns among them
 * @param gathersFewRows whether each sender's first rows all go to one writer, so that a small append makes one file. Any writer can take any new row
 */
public record WriterRouting(
        boolean byFile, int partitionColumns, List<Integer> bucketColumns, int bucketCount, boolean gathersFewRows)
        implements ConnectorPartitioningHandle {
    public static final WriterRouting BY_FILE = new WriterRouting(true, 0, List.of(), 1, false);

    /** An insert of up to so many rows, and so many bytes in memory, makes one file for each partition. */
    public static final int FEW_ROWS = 20_000;

    public static final long FEW_BYTES = 8 << 20;

    private static final int ROWS_PER_TURN = 4096;

    public static Optional<ConnectorTableLayout> layout(TableDefinition definition, boolean appending) {
        List<String> fields = definition.layoutFields();
        if (fields.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new ConnectorTableLayout(
                of(definition, appending),
                definition.namesOf(fields),
                definition.bucketedBy().isEmpty()));
    }

    /** The new rows of an UPDATE or MERGE. Without a layout, the engine would deal even a few of them to all writers, for a file each. */
    public static ConnectorTableLayout ofCorrections(TableDefinition definition) {
        WriterRouting plain = of(definition, false);
        // The engine wants a column to route by, even if none is looked at.
        List<String> fields = definition.layoutFields().isEmpty()
                ? List.of(definition.columns().getFirst().field())
                : definition.layoutFields();
        return new ConnectorTableLayout(
                new WriterRouting(false, plain.partitionColumns, plain.bucketColumns, plain.bucketCount, true),
                definition.namesOf(fields),
                false);
    }

    /** @param skewed whether one writer's share may be far larger than the others', so that it should get help */
    public static WriterScalingOptions scaling(boolean skewed) {
        return new WriterScalingOptions(skewed, true);
    }

    public BucketFunction function(List<Type> types, int writers) {
        if (byFile) {
            return (page, position) -> {
                SqlRow rowId = (SqlRow) types.getFirst().getObject(page.getBlock(0), position);
                return ValueHash.bucket(
                        XxHash64.hash(VARCHAR.getSlice(rowId.getRawFieldBlock(0), rowId.getRawIndex())), writers);
            };
        }
        List<Type> partitionTypes = types.subList(0, partitionColumns);
        AtomicInteger toGather = new AtomicInteger(gathersFewRows ? FEW_ROWS : 0);
        AtomicLong turn = new AtomicLong(ThreadLocalRandom.current().nextInt());
        return (page, position) -> {
            if (toGather.get() > 0 && toGather.getAndDecrement() > 0) {
                return 0;
            }
            if (partitionColumns == 0 && bucketColumns.isEmpty()) {
                return ValueHash.bucket(XxHash64.hash(turn.getAndIncrement() / ROWS_PER_TURN), writers);
            }
            long partition = ValueHash.ofRow(partitionTypes, page, position);
            return ValueHash.bucket(partition + bucket(types, page, position), writers);
        };
    }

    /** @param page has the routing columns */
    int bucket(List<Type> types, Page page, int position) {
        long hash = 0;
        for (int channel : bucketColumns) {
            Type type = types.get(channel);
            hash = ValueHash.combine(
                    hash, ValueHash.of(type, TypeUtils.readNativeValue(type, page.getBlock(channel), position)));
        }
        return ValueHash.bucket(hash, bucketCount);
    }

    static WriterRouting of(TableDefinition definition, boolean appending) {
        List<String> fields = definition.layoutFields();
        return new WriterRouting(
                false,
                definition.partitionedBy().size(),
                definition.bucketedBy().stream().map(fields::indexOf).toList(),
                definition.bucketCount(),
                appending && definition.bucketCount() > 1);
    }
}
