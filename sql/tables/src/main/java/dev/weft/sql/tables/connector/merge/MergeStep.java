package dev.weft.sql.tables.connector.merge;

import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import java.util.List;

/**
 * Neighbouring files of one chain, oldest first, that are rewritten together.
 *
 * @param deals whether their rows are dealt into buckets, and not just joined
 */
record MergeStep(List<UnfinishedFile> inputs, boolean deals) {
    /** The origin of the files that it writes. */
    FileOrigin origin() {
        FileOrigin oldest = inputs.getFirst().origin();
        int writes = inputs.stream().mapToInt(UnfinishedFile::writes).max().orElseThrow() + 1;
        return oldest.as(deals ? FileOrigin.Kind.DEALT : oldest.kind()).written(writes);
    }

    long bytes() {
        return inputs.stream().mapToLong(UnfinishedFile::bytes).sum();
    }

    long rows() {
        return inputs.stream().mapToLong(UnfinishedFile::rows).sum();
    }
}
