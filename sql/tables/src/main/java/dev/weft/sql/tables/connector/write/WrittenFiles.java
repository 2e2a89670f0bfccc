package dev.weft.sql.tables.connector.write;

import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files that one writer has finished. An entry has a summary of each column, and a write may make a file for each of very many
 * partitions. So a writer with more than a few lists them in manifests of its own, and the gateway hears only of those.
 */
final class WrittenFiles {
    /** The entries of one batch are sorted together, so a larger batch lets lookups skip more manifests. */
    private static final long BATCH_BYTES = 8 << 20;

    private static final long SENT_BYTES_MAX = 1 << 20;

    private final TreeWriter tree;
    private final Comparator<ManifestEntry> order;
    private final List<ManifestEntry> manifests = new ArrayList<>();
    private final List<ManifestEntry> files = new ArrayList<>();
    private long heapBytes;

    WrittenFiles(TreeWriter tree, Comparator<ManifestEntry> order) {
        this.tree = tree;
        this.order = order;
    }

    void add(ManifestEntry file) {
        files.add(file);
        heapBytes += file.heapBytes();
        if (heapBytes > BATCH_BYTES) {
            list();
        }
    }

    /** The entries, of files or of manifests, that together stand for all the files. */
    List<ManifestEntry> finish() {
        if (heapBytes > SENT_BYTES_MAX) {
            list();
        }
        return Stream.concat(manifests.stream(), files.stream()).toList();
    }

    private void list() {
        files.sort(order);
        manifests.addAll(tree.list(files));
        files.clear();
        heapBytes = 0;
    }
}
