package dev.weft.store.backup;

import dev.weft.cluster.base.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A backup's place on a mounted file system. */
public record FolderTarget(Path root) implements BackupTarget {
    private static final int PIECE_BYTES = 1 << 20;

    /** A backup holds the hashes of passwords, so a new one's folder is for its owner alone. */
    @Override
    public boolean prepare() throws IOException {
        DurableFiles.createDirectories(root);
        try (Stream<Path> contents = Files.list(root)) {
            if (contents.anyMatch(
                    path -> !path.endsWith("lost+found") && !path.toString().endsWith(".draft"))) {
                return false;
            }
        }
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
        return true;
    }

    @Override
    public void list(String folder, Consumer<BackupTarget.Item> visitor) throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(root.resolve(folder))) {
            for (Path path : paths) {
                itemAt(path).ifPresent(visitor);
            }
        } catch (NoSuchFileException _) {
            // Nothing has been put there yet.
        } catch (DirectoryIteratorException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static Optional<BackupTarget.Item> itemAt(Path path) throws IOException {
        try {
            BasicFileAttributes found = Files.readAttributes(path, BasicFileAttributes.class);
            return Optional.of(new BackupTarget.Item(
                    path.getFileName().toString(),
                    found.size(),
                    found.lastModifiedTime().toInstant()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    @Override
    public void put(String name, long size, BackupTarget.Content content) throws IOException {
        Path draft = root.resolve(name + "." + UUID.randomUUID() + ".draft");
        DurableFiles.createDirectories(draft.resolveSibling(""));
        try {
            try (FileChannel out = FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, size));
                for (long position = 0; position < size; position += PIECE_BYTES) {
                    content.read(position, piece.clear().limit((int) Math.min(PIECE_BYTES, size - position)));
                    piece.flip();
                    while (piece.hasRemaining()) {
                        out.write(piece);
                    }
                }
                out.force(true);
            }
            Files.move(draft, root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    @Override
    public InputStream open(String name) throws IOException {
        return Files.newInputStream(root.resolve(name));
    }

    @Override
    public boolean delete(String name) throws IOException {
        Files.deleteIfExists(root.resolve(name));
        return true;
    }

    @Override
    public void sync(String folder) throws IOException {
        if (Files.exists(root.resolve(folder))) {
            DurableFiles.sync(root.resolve(folder));
        }
    }
}
