package dev.weft.sql.tables.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A gateway's files of the audit log: its own, and its copies of the other gateways'. */
record AuditFolder(Path directory) {
    List<AuditFile> list() {
        File[] files = directory.toFile().listFiles((_, name) -> AuditFile.isName(name));
        return Stream.of(files == null ? new File[0] : files)
                .map(file -> new AuditFile(file.getName(), file.length(), file.lastModified()))
                .toList();
    }

    /** When a write is to count as made. The oldest files go first, so that is after all others, whatever the clock says. */
    long nextWrittenMillis(long nowMillis) {
        return list().stream().mapToLong(file -> file.writtenMillis() + 1).reduce(nowMillis, Math::max);
    }

    /** The size of a file, or 0 if there is no such file. */
    long sizeOf(String name) {
        return pathOf(name).toFile().length();
    }

    /** Appends to a file, and returns when the bytes are synced. */
    void append(String name, long position, ByteBuffer bytes, long writtenMillis) throws IOException {
        DurableFiles.createDirectories(directory);
        try (FileChannel file = FileChannel.open(pathOf(name), CREATE, WRITE)) {
            if (file.size() != position) {
                throw new IOException("the file %s has been removed or changed".formatted(name));
            }
            file.position(position);
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
            file.force(false);
        }
        Files.setLastModifiedTime(pathOf(name), FileTime.fromMillis(writtenMillis));
        if (position == 0) {
            DurableFiles.sync(directory);
        }
    }

    /** Reads a part of a file. A file that has been removed gives no bytes. */
    ByteBuffer read(String name, long position, int lengthMax) throws IOException {
        try (FileChannel file = FileChannel.open(pathOf(name), READ)) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(file.size() - position, 0, lengthMax));
            for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
                count = file.read(bytes, position + bytes.position());
            }
            return bytes.flip();
        } catch (NoSuchFileException _) {
            return ByteBuffer.allocate(0);
        }
    }

    /** Reads a file's events. It leaves out a line that a crash has torn, or that has yet to be copied to its end. */
    Stream<AuditEvent> events(String name) throws IOException {
        return StandardCharsets.UTF_8
                .decode(read(name, 0, Integer.MAX_VALUE))
                .toString()
                .lines()
                .flatMap(line -> parse(line).stream());
    }

    void removeOldest() throws IOException {
        List<AuditFile> files = list();
        Set<AuditFile> kept = new HashSet<>(AuditFile.toKeep(files));
        for (AuditFile file : files) {
            if (!kept.contains(file)) {
                Files.deleteIfExists(pathOf(file.name()));
            }
        }
    }

    static Optional<AuditEvent> parse(String line) {
        try {
            return Optional.ofNullable(Json.MAPPER.readValue(line, AuditEvent.class))
                    .filter(event -> event.stream() != null);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private Path pathOf(String name) {
        if (!AuditFile.isName(name)) {
            throw new IllegalArgumentException("Not a file of the audit log: " + name);
        }
        return directory.resolve(name);
    }
}
