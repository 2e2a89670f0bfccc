package dev.weft.sql.tables.connector.merge;

import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import java.util.List;

/**
 * Neighbouring files of one chain, oldest first, that are rewritten together. One file by itself is dealt, or only loses its deleted rows.
 *
 * @param deals whether their rows are dealt into buckets, or scattered corrections into partitions, and not just joined
 */
record MergeStep(List<UnfinishedFile> inputs, boolean deals) {
    /** The origin of the files that it writes. */
    FileOrigin origin() {
        FileOrigin oldest = inputs.getFirst().origin();
        int writes = inputs.stream().mapToInt(UnfinishedFile::writes).max().orElseThrow() + (folds() ? 0 : 1);
        FileOrigin.Kind dealt =
                oldest.kind() == FileOrigin.Kind.SCATTERED ? FileOrigin.Kind.CORRECTIONS : FileOrigin.Kind.DEALT;
        return oldest.as(deals ? dealt : oldest.kind()).written(writes);
    }

    boolean folds() {
        return !deals && inputs.size() == 1;
    }

    long bytes() {
        return inputs.stream().mapToLong(UnfinishedFile::bytes).sum();
    }

    long rows() {
        return inputs.stream().mapToLong(UnfinishedFile::rows).sum();
    }

    List<FileRows> files() {
        return inputs.stream()
                .map(file -> new FileRows(file.ref(), file.deleted()))
                .toList();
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
