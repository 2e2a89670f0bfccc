package dev.weft.sql.lake.iceberg;

import io.trino.orc.OrcColumn;
import io.trino.orc.OrcReader;
import io.trino.orc.metadata.ColumnMetadata;
import io.trino.orc.metadata.OrcColumnId;
import io.trino.orc.metadata.statistics.ColumnStatistics;
import io.trino.orc.metadata.statistics.StripeStatistics;
import java.util.List;
import java.util.Optional;

/** Limits the batches of a file of ORC. The reader sizes each by the rows before it, which may have been far narrower. */
final class OrcBatches {
    /** A stripe of this size does no harm even if one batch takes all of it. */
    private static final long HARMLESS_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** ORC does not record its widest row. This leaves room for a run of rows that are hundreds of times wider than the average. */
    private static final long BYTES_OF_AVERAGE_ROWS = 256 << 10;

    private OrcBatches() {}

    static int rowsMax(OrcReader file, List<OrcColumn> read) {
        return file.getMetadata().getStripeStatsList().stream()
                .flatMap(Optional::stream)
                .map(StripeStatistics::getColumnStatistics)
                .mapToInt(stripe -> rowsMax(stripe, read))
                .min()
                .orElse(OrcReader.MAX_BATCH_SIZE);
    }

    private static int rowsMax(ColumnMetadata<ColumnStatistics> stripe, List<OrcColumn> read) {
        long bytes = decodedBytes(stripe, read);
        return bytes > HARMLESS_BYTES && stripe.get(OrcColumnId.ROOT_COLUMN) instanceof ColumnStatistics rows
                ? Math.clamp(rows.getNumberOfValues() * BYTES_OF_AVERAGE_ROWS / bytes, 1, OrcReader.MAX_BATCH_SIZE)
                : OrcReader.MAX_BATCH_SIZE;
    }

    private static long decodedBytes(ColumnMetadata<ColumnStatistics> stripe, List<OrcColumn> columns) {
        long bytes = 0;
        for (OrcColumn column : columns) {
            if (column.getColumnId().getId() < stripe.size()
                    && stripe.get(column.getColumnId()) instanceof ColumnStatistics values) {
                bytes += values.getNumberOfValues() * values.getMinAverageValueSizeInBytes();
            }
            bytes += decodedBytes(stripe, column.getNestedColumns());
        }
        return bytes;
    }
}
