package dev.weft.sql.lake.parquet;

import dev.weft.cluster.base.Json;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Says which files of a folder hold its table's rows. Weft's own files count only once a manifest lists them. So a write
 * appears all at once, and what a dead or paused node leaves behind is never read.
 */
final class TableFiles {
    static final String MANIFEST = "_weft_files.json";

    private static final Pattern OWN_FILE = Pattern.compile("weft-[-0-9a-f]{73}\\.parquet");
    private static final Pattern OTHER_FORMAT =
            Pattern.compile("(.*/)?(_delta_log/|\\.hoodie/|metadata/[^/]*\\.metadata\\.json).*");

    record Manifest(int format, List<String> files) {
        Manifest(List<String> files) {
            this(1, files);
        }
    }

    private TableFiles() {}

    /** A name for a new file. It begins with the same words for all files of one statement. */
    static String newName(String write) {
        return prefix(write) + UUID.randomUUID() + ".parquet";
    }

    static String prefix(String write) {
        return "weft-" + write + "-";
    }

    static boolean isOwn(String path) {
        return OWN_FILE.matcher(path).matches();
    }

    /** Visits the data files below a table's folder, or below one of its partitions. */
    static void walk(LakeFolder folder, Location location, BiConsumer<String, FileEntry> visitor) {
        boolean wholeTable = !location.path()
                .substring(folder.root().path().length())
                .replaceAll("^/|/$", "")
                .contains("/");
        Set<String> unseen = new HashSet<>(
                wholeTable ? manifest(folder, location).map(Manifest::files).orElse(List.of()) : List.of());
        folder.walk(location, (path, entry) -> {
            if (OTHER_FORMAT.matcher(path).matches()) {
                throw refusal(
                        location
                                + " holds an Iceberg, Delta or Hudi table, whose files may have deleted rows; it cannot be read as plain Parquet");
            }
            boolean committed = unseen.remove(path) || !wholeTable || !isOwn(path);
            if (committed && isData(path, entry)) {
                visitor.accept(path, entry);
            }
        });
        if (!unseen.isEmpty()) {
            throw refusal(location + " lacks the file " + Collections.min(unseen) + ", which " + MANIFEST + " lists");
        }
    }

    /** Whether a table's folder has a manifest, or data that another program wrote. */
    static boolean anyCommitted(LakeFolder folder, Location table) {
        return folder.anyFile(table, (path, entry) -> path.equals(MANIFEST) || !isOwn(path) && isData(path, entry));
    }

    private static boolean isData(String path, FileEntry entry) {
        return entry.length() > 0 && Stream.of(path.split("/")).noneMatch(LakeFolder::isHidden);
    }

    static FileIterator iterate(LakeFolder folder, Location location) {
        List<FileEntry> entries = new ArrayList<>();
        walk(
                folder,
                location,
                (path, entry) -> entries.add(new FileEntry(
                        location.appendPath(path), entry.length(), entry.lastModified(), Optional.empty())));
        Iterator<FileEntry> rest = entries.iterator();
        return new FileIterator() {
            @Override
            public boolean hasNext() {
                return rest.hasNext();
            }

            @Override
            public FileEntry next() {
                return rest.next();
            }
        };
    }

    static Optional<Manifest> manifest(LakeFolder folder, Location table) {
        Location file = table.appendPath(MANIFEST);
        return folder.reach(() -> folder.files().newInputFile(file).exists()
                ? Optional.of(Json.read(folder.read(file), Manifest.class))
                : Optional.empty());
    }

    static TrinoException refusal(String message) {
        return new TrinoException(StandardErrorCode.NOT_SUPPORTED, message);
    }
}
