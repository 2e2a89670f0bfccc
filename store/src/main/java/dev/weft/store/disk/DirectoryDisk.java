package dev.weft.store.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.cluster.base.DiskRoom;
import dev.weft.cluster.base.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A {@link Disk} that is a real directory. */
public final class DirectoryDisk implements Disk {
    private final Path directory;
    private final FileStore volume;
    private final long device;
    private final ExactReadAhead readAhead = new ExactReadAhead();
    private final WriteBehind.Pace pace = new WriteBehind.Pace();

    public DirectoryDisk(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        this.volume = Files.getFileStore(this.directory);
        this.device = DiskRoom.deviceOf(this.directory);
        sync(this.directory.getParent());
    }

    @Override
    public Output create(String name) throws IOException {
        Path path = directory.resolve(name);
        return new WriteBehind(new OpenFile(path, readAhead, FileChannel.open(path, CREATE_NEW, WRITE)), pace);
    }

    @Override
    public Input open(String name) throws IOException {
        try {
            Path path = directory.resolve(name);
            return new OpenFile(path, readAhead, FileChannel.open(path, READ));
        } catch (NoSuchFileException e) {
            // A folder that is away, as while its volume is mounted again, says nothing about the files in it.
            throw Files.isDirectory(directory) ? e : new IOException("the folder " + directory + " is missing", e);
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Path source = directory.resolve(from);
        Path target = directory.resolve(to);
        if (to.contains("/") && Files.exists(source) && !Files.isDirectory(target.getParent())) {
            DurableFiles.createDirectories(target.getParent());
        }
        Files.move(source, target, ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public List<String> list() throws IOException {
        try (var paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).toList();
        }
    }

    @Override
    @SuppressWarnings("StreamResourceLeak") // The caller closes it.
    public Stream<String> list(String folder) throws IOException {
        try {
            return Files.list(directory.resolve(folder))
                    .map(path -> path.getFileName().toString());
        } catch (NoSuchFileException | NotDirectoryException _) {
            return Stream.empty();
        }
    }

    @Override
    public void syncNames() throws IOException {
        sync(directory);
    }

    @Override
    public long freeBytes() throws IOException {
        return volume.getUsableSpace();
    }

    @Override
    public DiskRoom room() throws IOException {
        return DiskRoom.under(directory);
    }

    @Override
    public OptionalLong device() {
        return OptionalLong.of(device);
    }

    private static void sync(Path directory) throws IOException {
        try (var channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private record OpenFile(Path path, ExactReadAhead readAhead, FileChannel channel) implements Input, Output {
        @Override
        public void write(ByteBuffer bytes) throws IOException {
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(true);
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void expect(long position, long length) {
            readAhead.fetch(path, position, length);
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            long start = position - into.position();
            long began = System.nanoTime();
            while (into.hasRemaining()) {
                if (channel.read(into, start + into.position()) < 0) {
                    throw new EOFException("the file ends early");
                }
            }
            readAhead.noteRead(System.nanoTime() - began);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
