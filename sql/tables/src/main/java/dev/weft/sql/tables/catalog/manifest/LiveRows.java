package dev.weft.sql.tables.catalog.manifest;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.sql.tables.catalog.manifest.DeletionLayer.Line;
import dev.weft.store.FileRef;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Says which rows of a table's files live. Nothing else does: {@link ManifestTree.Cursor} passes every entry through {@link #applyTo},
 * and whoever reads a file takes its deleted rows from that entry.
 */
public final class LiveRows {
    private final List<DeletionLayer> layers;

    /**
     * A file that has deleted rows.
     *
     * @param stored how many rows it holds
     * @param since when the first was deleted
     */
    public record Worn(FileRef file, DeletedRows deleted, long stored, Instant since) {}

    LiveRows(List<DeletionLayer> layers) {
        this.layers = layers;
    }

    public DeletedRows of(FileRef file) {
        DeletedRows rows = DeletedRows.NONE;
        for (DeletionLayer layer : layers) {
            if (layer.lines().get(file) instanceof Line line) {
                rows = rows.and(line.rows());
            }
        }
        return rows;
    }

    /** A view, which takes no memory for each file. */
    public Collection<Worn> files() {
        return Collections2.transform(
                lines().entrySet(),
                file -> new Worn(
                        file.getKey(),
                        file.getValue().rows(),
                        file.getValue().stored(),
                        Instant.ofEpochSecond(file.getValue().since())));
    }

    /** A view of each file's lines in all layers, as one. */
    Map<FileRef, Line> lines() {
        Set<FileRef> files =
                layers.stream().map(layer -> layer.lines().keySet()).reduce(Set.of(), Sets::union);
        return Maps.asMap(
                files,
                file -> layers.stream()
                        .map(layer -> layer.lines().get(file))
                        .filter(Objects::nonNull)
                        .reduce(Line::and)
                        .orElseThrow());
    }

    /** Turns an entry as it is stored into the entry of the rows that live. Which files lie below a manifest is not known here. */
    ManifestEntry applyTo(ManifestEntry stored) {
        if (layers.isEmpty()) {
            return stored;
        }
        DeletedRows rows = of(stored.ref());
        return rows.isEmpty() && !stored.ref().manifest() ? stored : stored.without(rows);
    }
}
