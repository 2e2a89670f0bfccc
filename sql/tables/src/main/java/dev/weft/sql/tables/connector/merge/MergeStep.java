package dev.weft.sql.tables.connector.merge;

import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.store.FileRef;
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

    List<FileRef> files() {
        return inputs.stream().map(UnfinishedFile::ref).toList();
    }

    /** The average size in memory of a row of the file that has the widest. */
    long rowBytes() {
        return inputs.stream().mapToLong(UnfinishedFile::rowBytes).max().orElseThrow();
    }

    /** Returns what was written for this step, provided that it has all the rows. */
    FileChanges checked(FileChanges written) {
        if (written.added().stream().mapToLong(entry -> entry.tree().rows()).sum() != rows()) {
            throw new IllegalStateException("A merge must keep every row");
        }
        return written;
    }
}
