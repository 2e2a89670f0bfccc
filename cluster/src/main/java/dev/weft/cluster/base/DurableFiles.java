package dev.weft.cluster.base;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes to files that, after a power loss, have either happened whole or not at all. */
public final class DurableFiles {
    private DurableFiles() {}

    public static void replace(Path file, byte[] content) throws IOException {
        Path draft = file.resolveSibling("draft-" + file.getFileName() + ".tmp");
        try (FileChannel channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
            writeAll(channel, content);
            channel.force(true);
        }
        rename(draft, file);
    }

    /** Overwrites a file in place, which needs no free space. It must lie within one sector, which is written whole or not at all. */
    public static void overwrite(Path file, byte[] content, boolean synced) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            writeAll(channel, content);
            if (synced) {
                channel.force(false);
            }
        }
    }

    /** Renames a synced file, replacing any file that has the new name, and syncs the directory. */
    public static void rename(Path draft, Path file) throws IOException {
        Files.move(draft, file, ATOMIC_MOVE);
        sync(file.toAbsolutePath().getParent());
    }

    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = directory.toAbsolutePath().getParent();
            createDirectories(parent);
            Files.createDirectories(directory);
            sync(parent);
        }
    }

    /** Syncs a file, or the names in a directory. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    private static void writeAll(FileChannel channel, byte[] content) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
    }
}
