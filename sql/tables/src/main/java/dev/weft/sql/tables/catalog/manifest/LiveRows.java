package dev.weft.sql.tables.catalog.manifest;

import dev.weft.sql.tables.catalog.manifest.DeletionLayer.Line;
import dev.weft.store.FileRef;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

    public List<Worn> files() {
        return lines().entrySet().stream()
                .map(file -> new Worn(
                        file.getKey(),
                        file.getValue().rows(),
                        file.getValue().stored(),
                        Instant.ofEpochSecond(file.getValue().since())))
                .toList();
    }

    Map<FileRef, Line> lines() {
        Map<FileRef, Line> all = new HashMap<>();
        layers.forEach(layer -> layer.lines().forEach((file, line) -> all.merge(file, line, Line::and)));
        return all;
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
