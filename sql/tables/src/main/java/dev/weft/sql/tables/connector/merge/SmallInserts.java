package dev.weft.sql.tables.connector.merge;

import com.google.common.collect.Multimaps;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.connector.write.Sinks;
import dev.weft.sql.tables.connector.write.WriterRouting;
import java.util.Collection;
import java.util.List;

/**
 * Joins the files of a small insert before it commits, so that each partition gains one. Without buckets, rows are written where they are
 * produced, and no writer knows that all together have few. The gateway does this itself, since a worker may be busy with a long merge.
 */
public record SmallInserts(Sinks sinks) {
    public FileChanges joined(WriteHandle write, FileChanges written) {
        List<ManifestEntry> files = written.added();
        if (files.size() < 2 || !areSmall(files, write.definition())) {
            return written;
        }
        List<ManifestEntry> joined =
                Multimaps.index(
                                files,
                                file -> UnfinishedFile.of(file, write.definition())
                                        .chain())
                        .asMap()
                        .values()
                        .stream()
                        .flatMap(chain -> (chain.size() == 1 ? chain : rewritten(write, chain)).stream())
                        .toList();
        return new FileChanges(joined, written.distinct(), written.removed());
    }

    private static boolean areSmall(List<ManifestEntry> files, TableDefinition definition) {
        return files.stream().mapToLong(file -> file.tree().rows()).sum() <= WriterRouting.FEW_ROWS
                && files.stream().noneMatch(file -> file.ref().manifest())
                && files.stream()
                                .mapToLong(file ->
                                        UnfinishedFile.of(file, definition).memoryBytes())
                                .sum()
                        <= WriterRouting.FEW_BYTES;
    }

    private List<ManifestEntry> rewritten(WriteHandle write, Collection<ManifestEntry> chain) {
        var step = new MergeStep(
                chain.stream()
                        .map(file -> UnfinishedFile.of(file, write.definition()))
                        .toList(),
                false);
        return step.checked(sinks.rewrite(
                        write,
                        step.files(),
                        step.rowBytes(),
                        step.inputs().getFirst().origin()))
                .added();
    }
}
