package dev.weft.server.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.backup.BackupListing;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/**
 * A backup on disk: {@code files/}, by their references, and an index that is written last and replaced in one step. So
 * the folder always holds one whole backup, or none. A manifest is kept as JSON, and any other file as it is.
 */
record BackupFolder(Path root) {
    private static final String INDEX = "backup.json.gz";
    private static final String LOCK = "backup.lock";

    /** @param checksums a CRC32C for each file, by its reference */
    record Index(int format, BackupListing listing, Map<String, Integer> checksums) {
        List<FileRef> files() {
            return checksums.keySet().stream().map(FileRef::parse).toList();
        }

        String summary() {
            return "%s; files: %d, of %s"
                    .formatted(
                            listing.summary(),
                            checksums.size(),
                            ByteSize.readable(
                                    files().stream().mapToLong(FileRef::size).sum()));
        }
    }

    private record Header(int format) {}

    /**
     * Makes the folder if need be, for its owner alone, and keeps other backups out until the result is closed. It deletes
     * what a failed backup has fetched, which may have filled the disk.
     */
    FileChannel claim() throws IOException {
        DurableFiles.createDirectories(root);
        if (!Files.exists(root.resolve(LOCK))) {
            try (Stream<Path> contents = Files.list(root)) {
                if (contents.findAny().isPresent()) {
                    throw new CommandException(root + " is neither empty nor a backup");
                }
            }
            Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
        }
        FileChannel lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new CommandException("another backup is being written to " + root);
        }
        try {
            DurableFiles.createDirectories(root.resolve("files"));
            // The index that is read must be the one that would survive a crash.
            DurableFiles.sync(root);
            keepOnly(index().map(index -> index.checksums().keySet()).orElse(Set.of()));
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    Path pathOf(FileRef file) {
        return root.resolve("files").resolve(file.toString());
    }

    Optional<Index> index() throws IOException {
        if (!Files.exists(root.resolve(INDEX))) {
            return Optional.empty();
        }
        byte[] json;
        try (InputStream in = new GZIPInputStream(Files.newInputStream(root.resolve(INDEX)))) {
            json = in.readAllBytes();
        } catch (ZipException | EOFException e) {
            throw new CommandException(root.resolve(INDEX) + " is damaged", e);
        }
        int format = Json.read(json, Header.class).format();
        if (!DataFormat.isReadable(format)) {
            throw new CommandException("the backup in %s %s".formatted(root, DataFormat.describeUnreadable(format)));
        }
        return Optional.of(Json.read(json, Index.class));
    }

    boolean isIntact(FileRef file, Index index) throws IOException {
        return Files.exists(pathOf(file))
                && index.checksums().containsKey(file.toString())
                && index.checksums().get(file.toString()) == checksumOf(file);
    }

    private int checksumOf(FileRef file) throws IOException {
        return MoreFiles.asByteSource(pathOf(file)).hash(Hashing.crc32c()).asInt();
    }

    Manifest manifest(FileRef file) throws IOException {
        return Json.read(Files.readAllBytes(pathOf(file)), Manifest.class);
    }

    /** Makes these files, which are synced, the backup, and deletes all others. */
    Index commit(BackupListing listing, Map<String, Integer> checksums) throws IOException {
        var index = new Index(DataFormat.CURRENT, listing, checksums);
        var bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            Json.MAPPER.writeValue(out, index);
        }
        DurableFiles.sync(root.resolve("files"));
        DurableFiles.replace(root.resolve(INDEX), bytes.toByteArray());
        keepOnly(checksums.keySet());
        return index;
    }

    private void keepOnly(Set<String> names) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve("files"))) {
            for (Path file : files) {
                if (!names.contains(file.getFileName().toString())) {
                    Files.delete(file);
                }
            }
        }
    }
}
