package dev.weft.sql.tables.catalog.manifest;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A root that lists deleted rows, and its form on disk. A commit adds one, and so rewrites no manifest of files however scattered its rows
 * are. It names only files that its table has.
 */
final class DeletionLayer {
    private static final int FORMAT = 1;

    private final PackedLines packed;
    private final Map<FileRef, Line> lines;

    /**
     * @param stored how many rows the file holds
     * @param since when the first of these was deleted, in seconds of the epoch
     */
    record Line(DeletedRows rows, long stored, long since) {
        Line and(Line other) {
            return new Line(rows.and(other.rows), stored, Math.min(since, other.since));
        }

        Line with(DeletedRows same) {
            return new Line(same, stored, since);
        }
    }

    /** @param lines one for each of the manifest's first children. The others are the packs */
    private record Content(int format, List<Line> lines) {}

    DeletionLayer(Map<FileRef, Line> lines) {
        this.packed = new PackedLines(lines);
        this.lines = packed.asMap();
    }

    Map<FileRef, Line> lines() {
        return lines;
    }

    Manifest encode() {
        return new Manifest(
                Stream.concat(lines.keySet().stream(), packed.packs().stream()).toList(),
                Json.pack(new Content(FORMAT, List.copyOf(lines.values()))));
    }

    static DeletionLayer decode(Manifest manifest) {
        Content content = Json.unpack(manifest.payload(), Content.class);
        UnknownFormat.check("A record of deleted rows", content.format, FORMAT);
        Map<FileRef, Line> lines = new LinkedHashMap<>();
        content.lines.forEach(line -> lines.put(manifest.children().get(lines.size()), line));
        return new DeletionLayer(lines);
    }

    long rows() {
        return lines.values().stream().mapToLong(line -> line.rows.count()).sum();
    }

    int heapBytes() {
        return packed.heapBytes();
    }
}
