package dev.weft.sql.lake.folder;

import static io.trino.spi.StandardErrorCode.PERMISSION_DENIED;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.sql.spi.Overlay;
import io.airlift.configuration.ConfigurationFactory;
import io.opentelemetry.api.OpenTelemetry;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.local.LocalFileSystem;
import io.trino.filesystem.s3.S3FileSystemConfig;
import io.trino.filesystem.s3.S3FileSystemFactory;
import io.trino.filesystem.s3.S3FileSystemStats;
import io.trino.plugin.hive.HiveErrorCode;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.security.ConnectorIdentity;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The folder of an attached catalog. Its file system reaches nothing outside the folder, whatever a table's metadata names. */
public final class LakeFolder implements AutoCloseable {
    public static final String SCHEMA = "main";

    private static final ConnectorIdentity IDENTITY = ConnectorIdentity.ofUser("weft");

    /** Some work with files. */
    @FunctionalInterface
    public interface Work<T> {
        T run() throws IOException;
    }

    private final Location root;
    private final Optional<S3FileSystemFactory> s3;
    private final TrinoFileSystem files;

    public LakeFolder(Map<String, String> properties) {
        StorageSettings.checkOnly(properties, StorageSettings.LOCATION, "s3.");
        root = StorageSettings.location(properties);
        s3 = isLocal() ? Optional.empty() : Optional.of(connect(StorageSettings.s3(properties)));
        TrinoFileSystem all =
                s3.map(factory -> factory.create(IDENTITY)).orElseGet(() -> new LocalFileSystem(Path.of("/")));
        files = Reflection.newProxy(
                TrinoFileSystem.class,
                (_, method, arguments) -> Overlay.call(
                        all,
                        method,
                        arguments == null
                                ? null
                                : Stream.of(arguments).map(this::confined).toArray()));
    }

    public Location root() {
        return root;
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
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED, "A table in a folder cannot be named '" + table + "'");
        }
        return tables().getOrDefault(table, root.appendPath(table));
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
        String prefix = folder.path().replaceFirst("/*$", "/");
        return reach(() -> {
            for (FileIterator found = files.listFiles(folder); found.hasNext(); ) {
                FileEntry entry = found.next();
                if (test.test(entry.location().path().substring(prefix.length()), entry)) {
                    return true;
                }
            }
            return false;
        });
    }

    /**
     * Makes a whole file appear at once, unless there is one of that name. Every commit to a folder rests on this.
     *
     * @return false if the name was taken by other contents
     */
    public boolean publish(Location file, byte[] contents) throws IOException {
        try {
            if (isLocal()) {
                link(path((Location) confined(file)), contents);
            } else {
                files.newOutputFile(file).createExclusive(contents);
            }
            return true;
        } catch (FileAlreadyExistsException _) {
            // The S3 client repeats a request whose answer was lost, and then finds its own file.
            return Arrays.equals(read(file), contents);
        }
    }

    public byte[] read(Location file) throws IOException {
        try (InputStream input = files.newInputFile(file).newStream()) {
            return input.readAllBytes();
        }
    }

    /** Reports a failure in one line, which names the folder and the storage's own reason. */
    public <T> T reach(Work<T> work) {
        try {
            return work.run();
        } catch (IOException | UncheckedIOException e) {
            List<Throwable> chain = Throwables.getCausalChain(e);
            String reason = chain.stream()
                    .filter(S3Exception.class::isInstance)
                    .map(cause -> ((S3Exception) cause).awsErrorDetails())
                    .filter(details -> details != null && details.errorCode() != null)
                    .map(details -> "the server answers " + details.errorCode())
                    .findFirst()
                    .orElse(String.valueOf(chain.getLast().getMessage())
                            .lines()
                            .findFirst()
                            .orElse(""));
            throw new TrinoException(HiveErrorCode.HIVE_FILESYSTEM_ERROR, "Cannot use " + root + ": " + reason);
        }
    }

    public static boolean isHidden(String name) {
        return name.startsWith("_") || name.startsWith(".");
    }

    @Override
    public void close() {
        s3.ifPresent(S3FileSystemFactory::destroy);
    }

    private boolean isLocal() {
        return root.scheme().orElseThrow().equals("file");
    }

    /** Other programs write the same place as s3a://, or as a path with no scheme at all. */
    private Object confined(Object argument) {
        if (argument instanceof Collection<?> several) {
            return several.stream().map(this::confined).toList();
        }
        if (!(argument instanceof Location location)) {
            return argument;
        }
        boolean sameStore = location.host().equals(root.host())
                && location.scheme().orElse("file").matches(isLocal() ? "file|local" : "s3[an]?");
        String path = location.path() + "/";
        if (!sameStore || !root.path().isEmpty() && !path.startsWith(root.path() + "/") || path.contains("/../")) {
            throw new TrinoException(PERMISSION_DENIED, location + " is outside the catalog's location, " + root);
        }
        return location.scheme().isPresent() ? location : Location.of("file:///" + location.path());
    }

    private static void link(Path file, byte[] contents) throws IOException {
        Path draft = Files.createDirectories(file.getParent()).resolve("." + UUID.randomUUID());
        try {
            Files.createLink(file, Files.write(draft, contents, CREATE_NEW, WRITE, SYNC));
            DurableFiles.sync(file.getParent());
        } finally {
            Files.deleteIfExists(draft);
        }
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
