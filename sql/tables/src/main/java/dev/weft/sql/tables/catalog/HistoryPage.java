package dev.weft.sql.tables.catalog;

import com.google.common.base.Preconditions;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A file of consecutive versions of a table, which keeps their files alive. It holds each definition and each root once.
 *
 * @param from when the first was committed
 * @param firstReplacedAt when the first was replaced
 * @param until when the last was replaced
 * @param textBytes its size when it is unpacked
 */
public record HistoryPage(
        FileRef file, long first, long last, Instant from, Instant firstReplacedAt, Instant until, int textBytes) {
    private static final int FORMAT = 1;

    private record Content(int format, List<TableDefinition> definitions, List<Subtree> roots, List<Line> lines) {}

    /** A version, which names its definition and its roots by their positions. */
    private record Line(Instant committedAt, TableOperation operation, int definition, List<Integer> roots) {}

    /** @param versions at least one, oldest first */
    public static HistoryPage write(Store store, Lease lease, Relation.Table table, List<PastVersion> versions) {
        Map<TableDefinition, Integer> definitions = new LinkedHashMap<>();
        Map<Subtree, Integer> roots = new LinkedHashMap<>();
        List<Line> lines = new ArrayList<>();
        PastVersion first = versions.getFirst();
        for (PastVersion past : versions) {
            Preconditions.checkArgument(past.number() == first.number() + lines.size(), "A table's history has a gap");
            TableVersion version = past.version();
            lines.add(new Line(
                    version.committedAt(),
                    version.operation(),
                    position(definitions, version.definition()),
                    version.roots().stream().map(root -> position(roots, root)).toList()));
        }
        var content = new Content(FORMAT, List.copyOf(definitions.keySet()), List.copyOf(roots.keySet()), lines);
        var manifest = new Manifest(content.roots().stream().map(Subtree::ref).toList(), Json.pack(content));
        FileRef file = store.writeManifest(
                        lease, CopyPlacement.table().byKey(table.id().hashCode()), manifest)
                .ref();
        return new HistoryPage(
                file,
                first.number(),
                versions.getLast().number(),
                first.version().committedAt(),
                first.replacedAt(),
                versions.getLast().replacedAt(),
                Json.toBytes(content).length);
    }

    /** Its versions, oldest first. */
    public List<PastVersion> read(Store store) {
        Content content = Json.unpack(store.readManifest(file).payload(), Content.class);
        UnknownFormat.check("A page of a table's history", content.format(), FORMAT);
        List<PastVersion> versions = new ArrayList<>();
        Instant replacedAt = until;
        for (Line line : content.lines().reversed()) {
            List<Subtree> roots =
                    line.roots().stream().map(content.roots()::get).toList();
            versions.add(new PastVersion(
                    new TableVersion(
                            last - versions.size(),
                            line.committedAt(),
                            line.operation(),
                            content.definitions().get(line.definition()),
                            roots),
                    replacedAt));
            replacedAt = line.committedAt();
        }
        return versions.reversed();
    }

    public long versions() {
        return last - first + 1;
    }

    private static <T> int position(Map<T, Integer> known, T value) {
        return known.computeIfAbsent(value, _ -> known.size());
    }
}
