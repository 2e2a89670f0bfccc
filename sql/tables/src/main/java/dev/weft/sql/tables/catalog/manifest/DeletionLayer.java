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
record DeletionLayer(Map<FileRef, Line> lines) {
    private static final int FORMAT = 1;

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

    Manifest encode() {
        Stream<FileRef> packs =
                lines.values().stream().flatMap(line -> line.rows.packs()).distinct();
        return new Manifest(
                Stream.concat(lines.keySet().stream(), packs).toList(),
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

    /** Roughly how much heap it takes. */
    int heapBytes() {
        return lines.values().stream()
                .flatMap(line -> line.rows.bitmaps().stream())
                .mapToInt(blob -> 320 + blob.inline().map(String::length).orElse(0))
                .sum();
    }
}
