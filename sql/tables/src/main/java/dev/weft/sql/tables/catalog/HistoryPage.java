package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Preconditions;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A file of consecutive versions of a table, which keeps their files alive. It holds each definition and each root once.
 *
 * @param inline what it holds, if it was cut where no file could be written
 * @param from when the first was committed
 * @param until when the last was replaced
 * @param unordered whether a clock was set back meanwhile, so that those two do not bound its dates
 * @param replacedIn that of its last version, or 0 if that is the revision of the record that lists it
 * @param revisions how much earlier its first version was replaced. No line's counts for more
 * @param textBytes its size when it is unpacked
 */
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record HistoryPage(
        Optional<FileRef> file,
        Optional<Inline> inline,
        long first,
        long last,
        Instant from,
        Instant until,
        boolean unordered,
        long replacedIn,
        long revisions,
        int textBytes) {
    private static final int FORMAT = 1;

    /** An inline page must fit into a transaction, with the list of the others. */
    private static final int INLINE_BYTES_MAX = 512 << 10;

    /**
     * The roots stand apart, where a restore finds the files' names.
     *
     * @param rest packed, in Base64
     */
    public record Inline(List<Subtree> roots, String rest) {}

    private record Content(int format, List<TableDefinition> definitions, List<Subtree> roots, List<Line> lines) {
        static Content of(List<PastVersion> versions) {
            Map<TableDefinition, Integer> definitions = new LinkedHashMap<>();
            Map<Subtree, Integer> roots = new LinkedHashMap<>();
            List<Line> lines = new ArrayList<>();
            for (PastVersion past : versions) {
                Preconditions.checkArgument(
                        past.number() == versions.getFirst().number() + lines.size(), "A table's history has a gap");
                TableVersion version = past.version();
                lines.add(new Line(
                        version.committedAt(),
                        version.operation(),
                        position(definitions, version.definition()),
                        version.roots().stream()
                                .map(root -> position(roots, root))
                                .toList(),
                        versions.getLast().replacedIn() - past.replacedIn()));
            }
            return new Content(FORMAT, List.copyOf(definitions.keySet()), List.copyOf(roots.keySet()), lines);
        }

        Content withRoots(List<Subtree> others) {
            return new Content(format, definitions, others, lines);
        }
    }

    /**
     * A version, which names its definition and its roots by their positions.
     *
     * @param revisions how much earlier than the page's last it was replaced
     */
    private record Line(
            Instant committedAt, TableOperation operation, int definition, List<Integer> roots, long revisions) {}

    /** @param versions at least one, oldest first */
    public static HistoryPage write(Store store, Lease lease, Relation.Table table, List<PastVersion> versions) {
        Content content = Content.of(versions);
        var manifest = new Manifest(content.roots().stream().map(Subtree::ref).toList(), Json.pack(content));
        FileRef file = store.writeManifest(
                        lease, CopyPlacement.table().byKey(table.id().hashCode()), manifest)
                .ref();
        return of(Optional.of(file), Optional.empty(), versions, content);
    }

    /** A page that needs no file, unless the versions are too large for that. */
    public static Optional<HistoryPage> withoutFile(List<PastVersion> versions) {
        Content content = Content.of(versions);
        var inline = new Inline(
                content.roots(), Base64.getEncoder().encodeToString(Json.pack(content.withRoots(List.of()))));
        return Optional.of(of(Optional.empty(), Optional.of(inline), versions, content))
                .filter(page -> Json.toBytes(page).length <= INLINE_BYTES_MAX);
    }

    private static HistoryPage of(
            Optional<FileRef> file, Optional<Inline> inline, List<PastVersion> versions, Content content) {
        PastVersion first = versions.getFirst();
        PastVersion last = versions.getLast();
        return new HistoryPage(
                file,
                inline,
                first.number(),
                last.number(),
                first.version().committedAt(),
                last.replacedAt(),
                versions.stream()
                        .anyMatch(past ->
                                past.replacedAt().isBefore(past.version().committedAt())),
                last.replacedIn(),
                last.replacedIn() - first.replacedIn(),
                Json.toBytes(content).length);
    }

    /** Its versions, oldest first. */
    public List<PastVersion> read(Store store) {
        Content content = inline.map(held -> Json.unpack(Base64.getDecoder().decode(held.rest()), Content.class)
                        .withRoots(held.roots()))
                .orElseGet(
                        () -> Json.unpack(store.readManifest(file.orElseThrow()).payload(), Content.class));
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
                    replacedAt,
                    replacedIn - Math.min(line.revisions(), revisions)));
            replacedAt = line.committedAt();
        }
        return versions.reversed();
    }

    /** Its versions, or none if it cannot be read. */
    public List<PastVersion> readIfPossible(Store store) {
        try {
            return read(store);
        } catch (UnreadableFileException _) {
            return List.of();
        }
    }

    public long versions() {
        return last - first + 1;
    }

    /** The files that the record which lists it must keep alive. */
    Stream<FileRef> roots() {
        return Stream.concat(
                file.stream(),
                inline.stream().flatMap(held -> held.roots().stream().map(Subtree::ref)));
    }

    /** As if all its versions had been replaced in that revision. */
    HistoryPage withReplacedIn(long revision) {
        return new HistoryPage(file, inline, first, last, from, until, unordered, revision, 0, textBytes);
    }

    private static <T> int position(Map<T, Integer> known, T value) {
        return known.computeIfAbsent(value, _ -> known.size());
    }
}
