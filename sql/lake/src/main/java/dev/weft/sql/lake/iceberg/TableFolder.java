package dev.weft.sql.lake.iceberg;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.MoreExecutors;
import dev.weft.sql.lake.folder.ChangeMarkers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.catalog.WeftError;
import io.airlift.log.Logger;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.plugin.iceberg.IcebergUtil;
import io.trino.plugin.iceberg.fileio.ForwardingFileIo;
import io.trino.spi.TrinoException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;

/**
 * The subfolder of one Iceberg table. A table's metadata can name any file at all, so whatever Weft writes or deletes for the table
 * is held against this folder, in which the table was found.
 */
record TableFolder(LakeFolder catalog, Location location) {
    private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final String QUERY = "\\d{8}_\\d{6}_\\d{5}_\\w{5}";
    static final Pattern VERSION =
            Pattern.compile("(?:v(\\d{1,9})|(\\d{1,9})-[-0-9a-fA-F]+)(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?");

    static final Pattern OWN_VERSION = Pattern.compile("metadata/" + VERSION);

    /** The paths of a table's versions, of the hint at the latest, and of their checksums. */
    private static final Pattern ABOUT_VERSIONS =
            Pattern.compile("metadata/\\.?(" + VERSION + "|version-hint\\.text)(\\.crc)?");

    /** The paths that Iceberg's writers give to a table's files. Any other file that no version names is someone else's. */
    private static final Pattern WRITTEN_BY_ICEBERG = Pattern.compile(String.join(
            "|",
            "data/(.*/)?(dv-|sorting-file-writer-)?" + QUERY + "-" + UUID + "(\\.\\w+)?",
            "data/(.*/)?\\.?\\d{5}-\\d+-" + UUID + "[-\\w]*\\.(parquet|orc|avro|puffin)(\\.crc)?",
            "metadata/[^/]*" + UUID + "[^/]*\\.(avro|stats)(\\.crc)?",
            ABOUT_VERSIONS.pattern(),
            "metadata/\\." + UUID));

    /** How Trino names the data files of a statement, whose id is the group. */
    private static final Pattern OF_STATEMENT = Pattern.compile("(" + QUERY + ")-" + UUID);

    /** The path of an empty file which says that a table was made among files that were there before it. */
    private static final String FOUND_OTHER_FILES = "metadata/.found-other-files";

    private static final int READS_AT_ONCE = 8;

    /** The path of a version of another table, whose folder is the group. */
    private static final Pattern NESTED_VERSION = Pattern.compile("(.+/)metadata/" + VERSION);

    /** The properties, present and former, that say where a table's new data files go. */
    static final List<String> DATA_PATHS =
            List.of("write.data.path", "write.object-storage.path", "write.folder-storage.path");

    static final String METADATA_PATH = "write.metadata.path";

    static TableFolder of(LakeFolder catalog, String table) {
        return new TableFolder(catalog, catalog.locate(table));
    }

    Location metadata() {
        return location.appendPath("metadata");
    }

    ChangeMarkers markers() {
        return new ChangeMarkers(catalog, metadata());
    }

    boolean holdsTable() {
        return catalog.anyFile(metadata(), (name, _) -> VERSION.matcher(name).matches());
    }

    /** The table's versions by their numbers. Only a catalog service leaves several of one number. */
    NavigableMap<Integer, List<Location>> versions() {
        NavigableMap<Integer, List<Location>> versions = new TreeMap<>();
        catalog.walk(metadata(), (name, _) -> {
            Matcher version = VERSION.matcher(name);
            if (version.matches()) {
                int number = Integer.parseInt(Objects.requireNonNullElse(version.group(1), version.group(2)));
                versions.computeIfAbsent(number, _ -> new ArrayList<>())
                        .add(metadata().appendPath(name));
            }
        });
        return versions;
    }

    /** The table's versions from the oldest on. It throws if the table belongs to a catalog service. */
    List<Location> writableVersions() {
        List<Location> files =
                versions().values().stream().flatMap(List::stream).toList();
        if (files.stream().anyMatch(version -> !version.fileName().startsWith("v"))) {
            throw new TrinoException(
                    NOT_SUPPORTED,
                    "This table belongs to an Iceberg catalog service, which would not see the change; attach that service instead");
        }
        return files;
    }

    TableMetadata read(Location version) {
        return TableMetadataParser.read(io(catalog.files()), version.toString());
    }

    /** Refuses, before any file is written, to change a table that belongs to a service or that would write elsewhere. */
    void checkIsChangeable() {
        List<Location> versions = writableVersions();
        if (!versions.isEmpty()) {
            checkWritesHere(read(versions.getLast()));
        }
    }

    /**
     * A table may replace another, or move in among what failed writes may have left, but among no other files. Since those could as
     * well be a lodger's data, the folder is marked, which keeps a search for orphans from them.
     */
    void prepareCreation() {
        if (!writableVersions().isEmpty()) {
            return;
        }
        Set<String> found = allFiles().keySet();
        if (found.isEmpty()) {
            return;
        }
        markers().checkNone();
        found.stream().filter(path -> !mayPrecedeTable(path)).findAny().ifPresent(path -> {
            // The engine would take the code ALREADY_EXISTS for a success, after OR REPLACE or IF NOT EXISTS.
            throw new TrinoException(
                    NOT_SUPPORTED,
                    "Cannot create a table in " + location + ", which holds other files, such as " + path
                            + "; they may be another table's data, so choose another name");
        });
        lodgers().checkNone("Cannot create a table among the files in " + location);
        catalog.reach(() -> {
            catalog.files()
                    .newOutputFile(location.appendPath(FOUND_OTHER_FILES))
                    .createOrOverwrite(new byte[0]);
            return null;
        });
    }

    /** Hadoop would hold a new version against the checksum of an earlier one. */
    private static boolean mayPrecedeTable(String path) {
        return path.equals(FOUND_OTHER_FILES)
                || WRITTEN_BY_ICEBERG.matcher(path).matches()
                        && !(ABOUT_VERSIONS.matcher(path).matches() && path.endsWith(".crc"));
    }

    private boolean isAtHome(TableMetadata table) {
        return catalog.pathWithin(location, Location.of(table.location())).equals(Optional.of(""));
    }

    void checkWritesHere(TableMetadata table) {
        if (!isAtHome(table)) {
            throw new TrinoException(
                    NOT_SUPPORTED,
                    "The table in " + location + " was copied or moved from " + table.location()
                            + " and still names the files there, so it cannot be changed; copy it with CREATE TABLE AS");
        }
        DATA_PATHS.stream()
                .map(table.properties()::get)
                .filter(Objects::nonNull)
                .forEach(this::checkIsDataFolder);
        Optional.ofNullable(table.properties().get(METADATA_PATH)).ifPresent(path -> checkIsWithin(metadata(), path));
    }

    void checkIsDataFolder(String path) {
        checkIsWithin(location.appendPath("data"), path);
    }

    private void checkIsWithin(Location folder, String path) {
        Location place = catalog.confined(Location.of(path));
        if (catalog.pathWithin(folder, place).isEmpty()) {
            throw new TrinoException(
                    NOT_SUPPORTED, "A table in this catalog writes such files only to " + folder + ", not to " + path);
        }
    }

    /** Reads anywhere in the catalog, but writes only in this folder, and leaves alone what it is told to delete elsewhere. */
    TrinoFileSystem files() {
        return withDeletions(
                catalog.files(),
                (method, arguments) -> {
                    if (method.equals("newOutputFile")) {
                        checkIsWithin(location, arguments[0].toString());
                    }
                },
                files -> catalog.reach(() -> {
                    catalog.files()
                            .deleteFiles(files.stream()
                                    .filter(file ->
                                            catalog.pathWithin(location, file).isPresent())
                                    .toList());
                    return null;
                }));
    }

    /** The files here that a search for orphans may delete, if no version names them. Where there is no table, there are none. */
    List<FileEntry> possibleOrphans() {
        return holdsTable() ? possibleOrphansAmong(allFiles()) : List.of();
    }

    /** @param all the files below a table's folder, by their paths from there */
    static List<FileEntry> possibleOrphansAmong(Map<String, FileEntry> all) {
        if (all.containsKey(FOUND_OTHER_FILES)) {
            throw new TrinoException(
                    NOT_SUPPORTED,
                    "Weft cannot tell which files are orphans, because the folder held files before this table was made,"
                            + " which may be another table's data; if you are sure that they are not, delete the empty file "
                            + all.get(FOUND_OTHER_FILES).location() + " and try again");
        }
        return List.copyOf(ofIcebergWriters(all).values());
    }

    Lodgers<String> lodgers() {
        Map<String, Location> others = new TreeMap<>(catalog.tables());
        others.values().remove(location);
        return new Lodgers<>(location, others.keySet(), name -> new TableFolder(catalog, others.get(name)).latest());
    }

    private List<TableMetadata> latest() {
        return Stream.ofNullable(versions().lastEntry())
                .flatMap(latest -> latest.getValue().stream())
                .map(this::read)
                .toList();
    }

    /** Deletes the files in this folder that the table can show to be its own. What failed writes left stays, since a lodger's files look the same. */
    void drop() {
        markers().duringDrop(() -> {
            deleteFiles();
            return null;
        });
        catalog.tidy(location, () -> catalog.deleteEmptyFolders(location));
    }

    /**
     * Deletes the files that a statement has written.
     *
     * @param kept texts that name the files to leave
     */
    void deleteDataOf(String query, List<String> kept) {
        Pattern name = Pattern.compile(Pattern.quote(query) + "-[0-9a-f-]{36}");
        Set<String> keptNames = kept.stream()
                .flatMap(text -> name.matcher(text).results())
                .map(MatchResult::group)
                .collect(Collectors.toSet());
        catalog.tidy(
                location,
                () -> catalog.files()
                        .deleteFiles(ofIcebergWriters(allFiles()).values().stream()
                                .map(FileEntry::location)
                                .filter(file -> name.matcher(file.fileName())
                                        .results()
                                        .anyMatch(found -> !keptNames.contains(found.group())))
                                .toList()));
    }

    private void deleteFiles() {
        // Whatever could refuse the statement is done before the first deletion.
        List<Location> versions = writableVersions();
        Set<String> own = ownAmong(allFiles(), versions);
        catalog.reach(() -> {
            // The oldest version goes first, so that the table is never seen at an earlier one. A writer may add one
            // meanwhile.
            for (List<Location> rest = versions; !rest.isEmpty(); rest = versionsAfterDrop()) {
                for (Location version : rest) {
                    catalog.files().deleteFile(version);
                }
            }
            return null;
        });
        catalog.tidy(location, () -> {
            // A version that has come since is withdrawn by its writer, or is that of another program's new table.
            Map<String, FileEntry> all = allFiles();
            if (all.keySet().stream()
                    .noneMatch(path -> OWN_VERSION.matcher(path).matches())) {
                catalog.files().deleteFiles(namedOrAboutVersions(all, own));
            }
        });
    }

    private List<Location> versionsAfterDrop() {
        try {
            return writableVersions();
        } catch (TrinoException e) {
            throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                    "The table may or may not have been dropped, so look before repeating the statement. "
                            + e.getMessage(),
                    e);
        }
    }

    private Map<String, FileEntry> allFiles() {
        Map<String, FileEntry> all = new HashMap<>();
        catalog.walk(location, all::put);
        return all;
    }

    /** The files that are surely a table's own, if no other keeps its versions in the same folder. */
    static List<Location> namedOrAboutVersions(Map<String, FileEntry> all, Set<String> named) {
        return all.keySet().stream()
                .filter(path ->
                        named.contains(path) || ABOUT_VERSIONS.matcher(path).matches())
                .map(path -> all.get(path).location())
                .toList();
    }

    /** The files that have the names of Iceberg's writers and are not in another table's folder, by their paths. */
    private static Map<String, FileEntry> ofIcebergWriters(Map<String, FileEntry> all) {
        Map<String, FileEntry> files = new TreeMap<>();
        Set<String> otherTables = new HashSet<>();
        all.forEach((path, entry) -> {
            Matcher version = NESTED_VERSION.matcher(path);
            if (version.matches()) {
                otherTables.add(version.group(1));
            } else if (WRITTEN_BY_ICEBERG.matcher(path).matches()) {
                files.put(path, entry);
            }
        });
        files.keySet().removeIf(path -> otherTables.stream().anyMatch(path::startsWith));
        return files;
    }

    /** The paths of the files that the latest version names, and of those that bear a trace which any version has kept. */
    private Set<String> ownAmong(Map<String, FileEntry> all, List<Location> versions) {
        Set<String> own = new HashSet<>();
        if (versions.isEmpty()) {
            return own;
        }
        filesNamedBy(() -> read(versions.getLast()), catalog.files())
                .forEach(file -> catalog.pathWithin(location, file).ifPresent(own::add));
        List<String> others = ofIcebergWriters(all).keySet().stream()
                .filter(path ->
                        !own.contains(path) && !ABOUT_VERSIONS.matcher(path).matches())
                .toList();
        if (!others.isEmpty()) {
            Set<String> traces = tracesIn(versions);
            others.stream()
                    .filter(path -> traces.contains(path)
                            || OF_STATEMENT.matcher(path).results().anyMatch(name -> traces.contains(name.group(1))))
                    .forEach(own::add);
        }
        return own;
    }

    /**
     * The paths of all the statistics that a table has had, and the ids of the statements that have committed to it. A statement writes
     * to one table only, and puts its id into the names of its data files. A table that was copied, or that may share its files, has none.
     */
    private Set<String> tracesIn(List<Location> versions) {
        return tryToRead(versions.getLast()).stream()
                .filter(latest -> isAtHome(latest) && latest.propertyAsBoolean(TableProperties.GC_ENABLED, true))
                .flatMap(latest -> versions.stream()
                        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::tryToRead))
                        .flatMap(Optional::stream)
                        .filter(version -> Objects.equals(version.uuid(), latest.uuid())))
                .flatMap(version -> Stream.concat(
                        version.statisticsFiles().stream()
                                .flatMap(file -> catalog.pathWithin(location, Location.of(file.path())).stream()),
                        version.snapshots().stream()
                                .flatMap(snapshot -> Stream.ofNullable(snapshot.summary()))
                                .flatMap(summary -> Stream.ofNullable(summary.get(IcebergUtil.TRINO_QUERY_ID_NAME)))))
                .collect(Collectors.toSet());
    }

    private Optional<TableMetadata> tryToRead(Location version) {
        try {
            return Optional.of(read(version));
        } catch (RuntimeException _) {
            return Optional.empty();
        }
    }

    /** Asks Iceberg which files it would delete with a table. A damaged table can still be dropped. */
    static Set<Location> filesNamedBy(Supplier<TableMetadata> table, TrinoFileSystem all) {
        Set<Location> files = ConcurrentHashMap.newKeySet();
        TrinoFileSystem noting = withDeletions(all, (_, _) -> {}, files::addAll);
        try {
            CatalogUtil.dropTableData(io(noting), table.get());
        } catch (RuntimeException e) {
            Logger.get(TableFolder.class).warn("Cannot tell all the files that a table names: %s", e.getMessage());
        }
        return files;
    }

    private static TrinoFileSystem withDeletions(
            TrinoFileSystem all, BiConsumer<String, Object[]> check, Consumer<List<Location>> deletion) {
        return Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> {
            if (method.getName().startsWith("deleteFile")) {
                deletion.accept(filesToDelete(arguments));
                return null;
            }
            check.accept(method.getName(), arguments);
            return Overlay.call(all, method, arguments);
        });
    }

    /** @param arguments those of a file system's {@code deleteFile} or {@code deleteFiles} */
    static List<Location> filesToDelete(Object[] arguments) {
        Stream<?> files = arguments[0] instanceof Collection<?> several ? several.stream() : Stream.of(arguments);
        return files.map(Location.class::cast).toList();
    }

    static FileIO io(TrinoFileSystem files) {
        return new ForwardingFileIo(files, Map.of(), true, MoreExecutors.newDirectExecutorService());
    }
}
