package dev.weft.sql.lake.folder;

import static io.trino.spi.StandardErrorCode.PERMISSION_DENIED;

import com.google.common.reflect.Reflection;
import dev.weft.sql.io.load.TableFormats;
import dev.weft.sql.spi.Overlay;
import io.airlift.configuration.ConfigurationFactory;
import io.airlift.log.Logger;
import io.opentelemetry.api.OpenTelemetry;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.s3.S3FileSystemConfig;
import io.trino.filesystem.s3.S3FileSystemFactory;
import io.trino.filesystem.s3.S3FileSystemStats;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.security.ConnectorIdentity;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The folder of an attached catalog. Its file system reaches nothing outside the folder, whatever a table's metadata or a link names. */
public final class LakeFolder implements AutoCloseable {
    public static final String SCHEMA = "main";

    /** How many small files or listings one statement asks a store or a service for at a time. */
    public static final int READS_AT_ONCE = 16;

    private static final ConnectorIdentity IDENTITY = ConnectorIdentity.ofUser("weft");

    /** So many names in a folder are enough to tell whether it is a table's log. */
    private static final int LOG_NAMES_MAX = 1000;

    /** Some work with files. */
    @FunctionalInterface
    public interface Work<T> {
        T run() throws IOException;
    }

    /** Some work that only deletes files. */
    @FunctionalInterface
    public interface Deletion {
        void run() throws IOException;
    }

    private final Location root;
    private final Optional<S3FileSystemFactory> s3;
    private final TrinoFileSystem all;
    private final TrinoFileSystem files;
    private final boolean isReadOnly;
    private final String server;
    private final ExclusiveWrites exclusive;

    public LakeFolder(Map<String, String> properties) {
        StorageSettings.checkOnly(properties, StorageSettings.LOCATION, StorageSettings.READ_ONLY, "s3.");
        isReadOnly = Boolean.parseBoolean(properties.get(StorageSettings.READ_ONLY));
        root = StorageSettings.location(properties);
        server = StorageSettings.server(properties);
        s3 = isLocal() ? Optional.empty() : Optional.of(connect(StorageSettings.s3(properties)));
        all = s3.map(factory -> factory.create(IDENTITY))
                .orElseGet(() -> reach(() -> new SharedFileSystem(path(root))));
        files = Reflection.newProxy(
                TrinoFileSystem.class,
                (_, method, arguments) -> Overlay.call(
                        all,
                        method,
                        arguments == null
                                ? null
                                : Stream.of(arguments)
                                        .map(this::confinedArgument)
                                        .toArray()));
        exclusive = new ExclusiveWrites(files);
    }

    public Location root() {
        return root;
    }

    /** Tells apart the addresses of S3 servers. It is empty for Amazon's own, and for a file system. */
    public String server() {
        return server;
    }

    /** A file's path, if the folder is on a file system. */
    public Optional<Path> mounted(Location file) {
        return isLocal() ? Optional.of(path(file)) : Optional.empty();
    }

    /** Whether even a commit that another catalog has left unfinished must be left as it is. */
    public boolean isReadOnly() {
        return isReadOnly;
    }

    public TrinoFileSystem files() {
        return files;
    }

    /** The subfolders, by their names in lower case. Of two that differ only in case, the one in lower case wins. */
    public Map<String, Location> tables() {
        return reach(() -> {
            if (isLocal() && !Files.isDirectory(path(root))) {
                throw new FileNotFoundException("there is no such folder");
            }
            Map<String, Location> tables = new TreeMap<>();
            for (Location folder : files.listDirectories(root)) {
                String name = Path.of(folder.path()).getFileName().toString();
                String lower = name.toLowerCase(Locale.ROOT);
                if (!isHidden(name) && (lower.equals(name) || !tables.containsKey(lower))) {
                    tables.put(lower, root.appendPath(name));
                }
            }
            return tables;
        });
    }

    /** Where a table of this name is, or would be. */
    public Location locate(String table) {
        if (table.isEmpty() || table.contains("/") || isHidden(table)) {
            throw badName(table);
        }
        return tables().getOrDefault(table, root.appendPath(table));
    }

    /** Where a new table of this name goes. The connectors take a name with a dollar sign for one of their own system tables. */
    public Location locateNew(String table) {
        if (table.contains("$")) {
            throw badName(table);
        }
        return locate(table);
    }

    /** The path from a folder to a place at or below it, or nothing if the place is elsewhere. */
    public Optional<String> pathWithin(Location folder, Location place) {
        String prefix = (folder.path() + "/").replaceFirst("/+$", "/").replaceFirst("^/", "");
        String path = place.path() + "/";
        // Other programs write the same place as s3a://, or as a path with no scheme at all.
        boolean sameStore = place.host().equals(root.host())
                && place.scheme().orElse("file").matches(isLocal() ? "file|local" : "s3[an]?");
        return sameStore && path.startsWith(prefix) && !("/" + path).contains("/../")
                ? Optional.of(path.substring(prefix.length()).replaceFirst("/+$", ""))
                : Optional.empty();
    }

    /** Refuses a place outside the catalog's location. */
    public Location confined(Location place) {
        if (pathWithin(root, place).isEmpty()) {
            throw new TrinoException(PERMISSION_DENIED, place + " is outside the catalog's location, " + root);
        }
        return place.scheme().isPresent() ? place : Location.of("file:///" + place.path());
    }

    /** Visits each table of the {@link TableFormats} in whose folder this one lies, or whose folder it is, with its format. It looks at names only. */
    public void forEachEnclosingTable(BiConsumer<Location, String> visitor) {
        Stream.iterate(root, Objects::nonNull, folder -> folder.path().isEmpty() ? null : folder.parentDirectory())
                .forEach(folder -> formatOf(folder).ifPresent(format -> visitor.accept(folder, format)));
    }

    /** Removes the folders at and below a location that hold no file. S3 has none. */
    public void deleteEmptyFolders(Location location) throws IOException {
        if (all instanceof SharedFileSystem shared) {
            shared.deleteEmptyFolders(confined(location));
        }
    }

    public static FileIterator iterate(List<FileEntry> files) {
        Iterator<FileEntry> rest = files.iterator();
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

    /** Visits every file below a folder, with its path from there. */
    public void walk(Location folder, BiConsumer<String, FileEntry> visitor) {
        anyFile(folder, (path, entry) -> {
            visitor.accept(path, entry);
            return false;
        });
    }

    /** Whether any file below a folder passes a test, which is given its path from there. The listing stops at the first. */
    public boolean anyFile(Location folder, BiPredicate<String, FileEntry> test) {
        return reach(() -> EntityTags.anyFile(files, folder, test));
    }

    /**
     * Makes a whole file appear at once, unless there is one of that name.
     *
     * @return false if the name was taken by other contents
     */
    public boolean publish(Location file, byte[] contents) throws IOException {
        return exclusive.create(file, contents);
    }

    /** Refuses a server on which {@link #publish} would overwrite a file, and keys that cannot write. It tries that once, in the given folder. */
    public void checkCanPublishIn(Location folder) {
        if (!isLocal()) {
            reach(() -> {
                exclusive.checkAreHonoured(folder);
                return null;
            });
        }
    }

    public Optional<byte[]> readIfPresent(Location file) {
        return reach(() -> StoreReads.readIfPresent(files, file));
    }

    /** Reports a failure in one line, which names the folder and the storage's own reason. */
    public <T> T reach(Work<T> work) {
        return StoreReads.reach(root, work);
    }

    /** Deletes files below a folder that belong to no table. One that stays changes nothing in a statement's outcome, so a failure is only logged. */
    public void tidy(Location folder, Deletion deletion) {
        try {
            StoreReads.reach(folder, () -> {
                deletion.run();
                return null;
            });
        } catch (TrinoException e) {
            Logger.get(LakeFolder.class).warn("Files that no table needs stay in %s: %s", folder, e.getMessage());
        }
    }

    public static boolean isHidden(String name) {
        return name.startsWith("_") || name.startsWith(".");
    }

    @Override
    public void close() {
        s3.ifPresent(S3FileSystemFactory::destroy);
    }

    public boolean isLocal() {
        return root.scheme().orElseThrow().equals("file");
    }

    private Object confinedArgument(Object argument) {
        return switch (argument) {
            case Collection<?> several ->
                several.stream().map(this::confinedArgument).toList();
            case Location place -> confined(place);
            case null, default -> argument;
        };
    }

    private Optional<String> formatOf(Location folder) {
        return reach(() -> isLocal()
                ? TableFormats.ofFolder(path(folder))
                : TableFormats.ofFolder(
                        String.valueOf(path(folder).getFileName()),
                        (subfolder, test) -> hasEntry(folder.appendPath(subfolder), test)));
    }

    private boolean hasEntry(Location folder, Predicate<String> test) {
        List<String> paths = new ArrayList<>();
        try {
            StoreReads.reach(
                    folder,
                    () -> StoreReads.anyFile(all, folder, (path, _) -> {
                        paths.add(path);
                        return paths.size() == LOG_NAMES_MAX;
                    }));
        } catch (TrinoException e) {
            // A key may well be allowed nothing above the location.
            if (!StoreReads.isRefusal(e)) {
                throw e;
            }
        }
        return paths.stream().anyMatch(test);
    }

    private static TrinoException badName(String table) {
        return new TrinoException(
                StandardErrorCode.NOT_SUPPORTED, "A table in a folder cannot be named '" + table + "'");
    }

    private static Path path(Location location) {
        return Path.of("/" + location.path());
    }

    private static S3FileSystemFactory connect(Map<String, String> settings) {
        var configuration = new ConfigurationFactory(settings);
        S3FileSystemConfig config = configuration.build(S3FileSystemConfig.class);
        Set<String> unknown = new TreeSet<>(settings.keySet());
        configuration.getUsedProperties().forEach(property -> unknown.remove(property.name()));
        if (!unknown.isEmpty()) {
            throw new TrinoException(
                    StandardErrorCode.INVALID_CATALOG_PROPERTY, "S3 has no property " + String.join(" or ", unknown));
        }
        return new S3FileSystemFactory(OpenTelemetry.noop(), config, new S3FileSystemStats());
    }
}
