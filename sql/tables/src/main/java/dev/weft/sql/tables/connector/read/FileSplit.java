package dev.weft.sql.tables.connector.read;

import dev.weft.store.FileRef;
import io.trino.spi.HostAddress;
import io.trino.spi.SplitWeight;
import io.trino.spi.connector.ConnectorSplit;
import java.util.List;

/**
 * The row groups that start in a range of a file. It runs on one of its holders if any is up, and anywhere otherwise.
 *
 * @param work about how many bytes the scan reads from it
 */
public record FileSplit(FileRef file, long start, long length, long work, List<HostAddress> holders)
        implements ConnectorSplit {
    static final long WORK_MAX = 16 << 20;

    FileSplit on(HostAddress node) {
        return new FileSplit(file, start, length, work, List.of(node));
    }

    @Override
    public List<HostAddress> getAddresses() {
        return holders;
    }

    @Override
    public SplitWeight getSplitWeight() {
        return SplitWeight.fromProportion(Math.clamp((double) work / WORK_MAX, 0.05, 1));
    }

    @Override
    public long getRetainedSizeInBytes() {
        return 256;
    }
}
