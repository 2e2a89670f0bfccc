package dev.weft.sql.lake.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.weft.sql.io.load.TableFormats;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Says which files of a folder hold its table's rows. The files that Weft writes for a folder count only once a manifest lists them. So
 * a write appears all at once, and what a dead or paused node leaves behind is never read. Their names say which folder they were
 * written for, and {@link UnfinishedWrites} which writes never committed, so that another table's file is not mistaken for such a leftover.
 */
final class TableFiles {
    /** The groups are the folder's mark, which the data format 1 lacks, and the statement's. */
    private static final Pattern WEFTS_FILE =
            Pattern.compile("weft-(?:([0-9a-f]{16})-)?([-0-9a-f]{36})-[-0-9a-f]{36}\\.parquet");

    record Manifest(int format, List<String> files) {
        Manifest {
            files = List.copyOf(files);
        }

        Manifest(List<String> files) {
            this(1, files);
        }
    }

    private TableFiles() {}

    /** A name for a new file. It begins with the same words for all files of one statement. */
    static String newName(Location table, String write) {
        return prefix(table, write) + UUID.randomUUID() + ".parquet";
    }

    static String prefix(Location table, String write) {
        return "weft-" + mark(table) + "-" + write + "-";
    }

    /** Whether a file is one that Weft writes for a moment, or that a gateway died over, and that holds nothing of a table. */
    static boolean isScratch(String path) {
        return path.matches("(_weft_spare/)?\\.(changing-[-\\w]*)?[-0-9a-f]{36}");
    }

    static boolean isWrittenFor(Location table, String path) {
        Matcher name = WEFTS_FILE.matcher(path);
        return name.matches() && mark(table).equals(name.group(1));
    }

    /** The write that a file is of, if Weft named it. */
    static Optional<String> writeOf(String path) {
        return Optional.of(WEFTS_FILE.matcher(path)).filter(Matcher::matches).map(name -> name.group(2));
    }

    static Optional<String> writeOf(Manifest manifest) {
        return manifest.files().stream().findFirst().flatMap(TableFiles::writeOf);
    }

    /** Its first half stands for the folder's name alone, which stays the same under whatever path the folder is reached. */
    private static String mark(Location table) {
        return digest(table.fileName()) + digest(table.toString());
    }

    private static String digest(String text) {
        return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 8);
    }

    /** Whether a file's name leaves it possible that it is of an unfinished write to this folder. */
    private static boolean mayBeUnfinished(Location table, Matcher name) {
        return name.group(1) == null || name.group(1).startsWith(digest(table.fileName()));
    }

    /** The data files of a table, by their paths from its folder. It is the whole table as of one moment, nothing, or an error. */
    static SortedMap<String, FileEntry> list(Manifests manifests, Location table) {
        LakeFolder folder = manifests.folder();
        Optional<Manifest> manifest = manifests.current(table);
        try {
            return list(folder, table, manifest);
        } catch (TrinoException e) {
            // A commit during the listing takes away the marker that explained its files.
            Optional<Manifest> newer = manifests.current(table);
            if (newer.equals(manifest)) {
                throw e;
            }
            return list(folder, table, newer);
        }
    }

    private static SortedMap<String, FileEntry> list(LakeFolder folder, Location table, Optional<Manifest> manifest) {
        Predicate<String> isLeftover = new UnfinishedWrites(folder, table).leftovers(manifest);
        Set<String> unseen = new HashSet<>(manifest.map(Manifest::files).orElse(List.of()));
        SortedMap<String, FileEntry> files = new TreeMap<>();
        List<String> leftovers = new ArrayList<>();
        folder.walk(table, (path, entry) -> {
            TableFormats.ofFile(table.fileName() + "/" + path).ifPresent(format -> refuseFormat(table, format));
            boolean listed = unseen.remove(path);
            if (!listed && isLeftover.test(path)) {
                leftovers.add(path);
            } else if (listed || isData(path, entry)) {
                Matcher name = WEFTS_FILE.matcher(path);
                if (!listed && name.matches() && (manifest.isPresent() || mayBeUnfinished(table, name))) {
                    throw ofUnknownOrigin(table, path);
                }
                if (entry.length() == 0) {
                    throw refusal(entry.location() + " has no bytes, so it cannot be read as Parquet");
                }
                files.put(
                        path,
                        new FileEntry(
                                table.appendPath(path),
                                entry.length(),
                                entry.lastModified(),
                                Optional.empty(),
                                entry.tags()));
            }
        });
        if (!unseen.isEmpty()) {
            throw refusal(
                    table + " lacks the file " + Collections.min(unseen) + ", which " + Manifests.PUBLISHED + " lists");
        }
        if (manifest.isEmpty() && !files.isEmpty() && !leftovers.isEmpty()) {
            throw ofUnknownOrigin(table, leftovers.getFirst());
        }
        UnreplacedReads.settle(folder, files.values());
        return files;
    }

    /** Whether a table's folder has a manifest, or data that no unfinished write has left. */
    static boolean anyCommitted(Manifests manifests, Location table) {
        Predicate<String> isLeftover = new UnfinishedWrites(manifests.folder(), table).leftovers(Optional.empty());
        return manifests.current(table).isPresent()
                || manifests.folder().anyFile(table, (path, entry) -> isData(path, entry) && !isLeftover.test(path));
    }

    /** Refuses a location that is itself a table of another format, or a part of one, since its subfolders would pass for tables. */
    static void checkIsOutsideOtherFormats(LakeFolder folder) {
        folder.forEachEnclosingTable(TableFiles::refuseFormat);
    }

    /** Programs leave empty files as markers, but one that is named as Parquet has lost its rows. */
    private static boolean isData(String path, FileEntry entry) {
        return (entry.length() > 0 || path.endsWith(".parquet"))
                && Stream.of(path.split("/")).noneMatch(LakeFolder::isHidden);
    }

    private static void refuseFormat(Location table, String format) {
        throw refusal(table + " holds " + format
                + ", whose files may have deleted or uncommitted rows; it cannot be read as plain Parquet");
    }

    static TrinoException ofUnknownOrigin(Location table, String path) {
        return refusal(
                "Weft wrote " + table.appendPath(path) + ", but no " + Manifests.PUBLISHED
                        + " there lists it; delete it if a failed statement left it, or rename it if its rows belong to the table");
    }

    static TrinoException refusal(String message) {
        return new TrinoException(StandardErrorCode.NOT_SUPPORTED, message);
    }
}
