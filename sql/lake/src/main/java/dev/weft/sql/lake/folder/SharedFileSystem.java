package dev.weft.sql.lake.folder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.trino.filesystem.FileEntry;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoInput;
import io.trino.filesystem.TrinoInputFile;
import io.trino.filesystem.TrinoInputStream;
import io.trino.filesystem.TrinoOutputFile;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.BufferedOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The files below one folder of a file system that other people can write to as well. It follows no symbolic link: each folder
 * on a path is opened from the one above it, so a link that is planted at any moment leads nowhere. Whatever it writes or deletes
 * is on the disk when the call returns. It neither renames nor deletes whole folders, since no safe operation needs that.
 */
final class SharedFileSystem implements TrinoFileSystem {
    private final Path root;
    private final Path realRoot;
    private final ChangeTags tags;

    /** Some work in an open folder. */
    private interface Visit<T> {
        T run(OpenFolder folder) throws IOException;
    }

    /** @param root may itself be reached through links, as long as they keep leading to the same place */
    SharedFileSystem(Path root) throws IOException {
        this.root = root;
        realRoot = root.toRealPath();
        tags = ChangeTags.on(realRoot);
    }

    @Override
    public TrinoInputFile newInputFile(Location location) {
        return new InputFile(location, OptionalLong.empty());
    }

    @Override
    public TrinoInputFile newInputFile(Location location, long length) {
        return new InputFile(location, OptionalLong.of(length));
    }

    @Override
    public TrinoInputFile newInputFile(Location location, long length, Instant lastModified) {
        return newInputFile(location, length);
    }

    @Override
    public TrinoOutputFile newOutputFile(Location location) {
        return new OutputFile(location);
    }

    @Override
    public void deleteFile(Location location) throws IOException {
        deleteFiles(List.of(location));
    }

    @Override
    public void deleteFiles(Collection<Location> locations) throws IOException {
        Map<Path, List<Path>> byFolder =
                locations.stream().map(SharedFileSystem::path).collect(Collectors.groupingBy(Path::getParent));
        for (var files : byFolder.entrySet()) {
            ifPresent(files.getKey(), folder -> {
                for (Path file : files.getValue()) {
                    folder.delete(file.getFileName());
                }
                folder.sync();
                return true;
            });
        }
    }

    /** Removes the folders at and below a location that hold no file. */
    void deleteEmptyFolders(Location location) throws IOException {
        Path path = path(location);
        ifPresent(path.getParent(), parent -> {
            parent.deleteIfEmpty(path.getFileName());
            return true;
        });
    }

    /** A link is an error, unless its path is hidden, since whatever it leads to would otherwise be passed over in silence. */
    @Override
    public FileIterator listFiles(Location location) throws IOException {
        List<FileEntry> files = new ArrayList<>();
        ifPresent(path(location), folder -> {
            folder.list(location, false, tags, files);
            return true;
        });
        files.sort(Comparator.comparing(file -> file.location().path()));
        return LakeFolder.iterate(files);
    }

    @Override
    public Set<Location> listDirectories(Location location) throws IOException {
        Set<Location> found = new HashSet<>();
        ifPresent(path(location), folder -> {
            for (Path name : folder.names()) {
                if (folder.find(name).filter(BasicFileAttributes::isDirectory).isPresent()) {
                    found.add(location.appendPath(name + "/"));
                }
            }
            return true;
        });
        return found;
    }

    @Override
    public Optional<Boolean> directoryExists(Location location) throws IOException {
        return Optional.of(ifPresent(path(location), _ -> true).isPresent());
    }

    @Override
    public void createDirectory(Location location) throws IOException {
        open(path(location), true).close();
    }

    @Override
    public void deleteDirectory(Location location) throws IOException {
        throw new IOException("Weft deletes no whole folder, such as " + location);
    }

    @Override
    public void renameFile(Location source, Location target) throws IOException {
        throw new IOException("Weft renames no file, such as " + source);
    }

    @Override
    public void renameDirectory(Location source, Location target) throws IOException {
        throw new IOException("Weft renames no folder, such as " + source);
    }

    @Override
    public Optional<Location> createTemporaryDirectory(Location target, String prefix, String relativePrefix) {
        return Optional.empty();
    }

    private static Path path(Location location) {
        return Path.of("/" + location.path()).normalize();
    }

    private <T> Optional<T> ifPresent(Path path, Visit<T> visit) throws IOException {
        try (OpenFolder folder = open(path, false)) {
            return Optional.ofNullable(visit.run(folder));
        } catch (NoSuchFileException | NotDirectoryException _) {
            return Optional.empty();
        }
    }

    /** @param forWriting makes the folders that are missing, and syncs the name of each, whoever made it */
    OpenFolder open(Path path, boolean forWriting) throws IOException {
        if (!path.startsWith(root)) {
            throw new IOException(path + " is not below " + root);
        }
        if (!root.toRealPath().equals(realRoot)) {
            throw new TrinoException(
                    StandardErrorCode.PERMISSION_DENIED,
                    root + " leads to another folder than when it was attached; if that is meant, attach it again");
        }
        var folder =
                new OpenFolder(realRoot, realRoot, (SecureDirectoryStream<Path>) Files.newDirectoryStream(realRoot));
        for (int depth = root.getNameCount(); depth < path.getNameCount(); depth++) {
            try (OpenFolder parent = folder) {
                if (forWriting) {
                    parent.ensureFolder(path.getName(depth));
                }
                folder = parent.subfolder(path.getName(depth));
            }
        }
        return folder;
    }

    /**
     * A folder whose entries are reached through its descriptor, and not by their paths.
     *
     * @param root the catalog's folder, by a path without links
     */
    record OpenFolder(Path root, Path path, SecureDirectoryStream<Path> entries) implements AutoCloseable {
        Optional<BasicFileAttributes> find(Path name) throws IOException {
            try {
                return Optional.of(entries.getFileAttributeView(name, BasicFileAttributeView.class, NOFOLLOW_LINKS)
                        .readAttributes());
            } catch (NoSuchFileException _) {
                return Optional.empty();
            }
        }

        /** Like {@link #find}, but it refuses a link, a pipe or a device. */
        Optional<BasicFileAttributes> findPlain(Path name) throws IOException {
            Optional<BasicFileAttributes> found = find(name);
            if (found.isPresent()
                    && !found.get().isRegularFile()
                    && !found.get().isDirectory()) {
                throw new TrinoException(
                        StandardErrorCode.PERMISSION_DENIED,
                        path.resolve(name)
                                + " is a symbolic link or a special file, which an attached catalog does not follow");
            }
            return found;
        }

        OpenFolder subfolder(Path name) throws IOException {
            if (findPlain(name).filter(BasicFileAttributes::isRegularFile).isPresent()) {
                throw new NotDirectoryException(path.resolve(name) + " is a file, and not a folder");
            }
            return new OpenFolder(root, path.resolve(name), entries.newDirectoryStream(name, NOFOLLOW_LINKS));
        }

        void ensureFolder(Path name) throws IOException {
            if (find(name).isEmpty()) {
                try (var self = FolderDescriptor.open(root, path)) {
                    self.createFolder(name);
                } catch (FileAlreadyExistsException _) {
                    // Another writer of the same statement was first.
                }
            }
            sync();
        }

        void link(Path name, Path existing) throws IOException {
            try (var self = FolderDescriptor.open(root, path)) {
                self.createLink(name, existing);
            }
        }

        FileChannel open(Path name, OpenOption... options) throws IOException {
            Set<OpenOption> all = new HashSet<>(List.of(options));
            all.add(NOFOLLOW_LINKS);
            return (FileChannel) entries.newByteChannel(name, all);
        }

        List<Path> names() {
            List<Path> names = new ArrayList<>();
            entries.forEach(entry -> names.add(entry.getFileName()));
            return names;
        }

        void list(Location location, boolean hidden, ChangeTags tags, List<FileEntry> files) throws IOException {
            for (Path name : names()) {
                boolean isHidden = hidden || LakeFolder.isHidden(name.toString());
                Location place = location.appendPath(name.toString());
                Optional<BasicFileAttributes> found = isHidden ? find(name) : findPlain(name);
                if (found.filter(BasicFileAttributes::isDirectory).isPresent()) {
                    try (OpenFolder below = subfolder(name)) {
                        below.list(place, isHidden, tags, files);
                    } catch (NoSuchFileException _) {
                        // It was deleted during the listing.
                    }
                } else if (found.isPresent()) {
                    BasicFileAttributes file = found.get();
                    files.add(EntityTags.with(
                            Optional.of(tags.of(path.resolve(name), file)),
                            new FileEntry(
                                    place, file.size(), file.lastModifiedTime().toInstant(), Optional.empty())));
                }
            }
        }

        void delete(Path name) throws IOException {
            try {
                entries.deleteFile(name);
            } catch (NoSuchFileException _) {
                // It is gone, as was wanted.
            }
        }

        void deleteIfEmpty(Path name) throws IOException {
            if (find(name).filter(BasicFileAttributes::isDirectory).isPresent()) {
                try (OpenFolder below = subfolder(name)) {
                    for (Path child : below.names()) {
                        below.deleteIfEmpty(child);
                    }
                    entries.deleteDirectory(name);
                } catch (DirectoryNotEmptyException | NoSuchFileException _) {
                    // It holds a file, or someone else has removed it.
                }
            }
        }

        void sync() throws IOException {
            try (FileChannel self = open(Path.of("."), READ)) {
                self.force(true);
            }
        }

        @Override
        public void close() throws IOException {
            entries.close();
        }
    }

    private final class InputFile implements TrinoInputFile {
        private final Location location;
        private final Path path;
        private final OptionalLong knownLength;

        InputFile(Location location, OptionalLong knownLength) {
            this.location = location;
            this.knownLength = knownLength;
            path = path(location);
        }

        @Override
        public TrinoInput newInput() throws IOException {
            return openChannel();
        }

        @Override
        public TrinoInputStream newStream() throws IOException {
            return openChannel();
        }

        @Override
        public long length() throws IOException {
            return knownLength.isPresent()
                    ? knownLength.getAsLong()
                    : attributes().orElseThrow(this::missing).size();
        }

        @Override
        public Instant lastModified() throws IOException {
            return attributes().orElseThrow(this::missing).lastModifiedTime().toInstant();
        }

        @Override
        public boolean exists() throws IOException {
            return attributes().isPresent();
        }

        @Override
        public Location location() {
            return location;
        }

        @Override
        public String toString() {
            return location.toString();
        }

        private Optional<BasicFileAttributes> attributes() throws IOException {
            return ifPresent(
                    path.getParent(),
                    folder -> folder.findPlain(path.getFileName()).orElse(null));
        }

        private ChannelInput openChannel() throws IOException {
            return ifPresent(path.getParent(), folder -> {
                        Path name = path.getFileName();
                        BasicFileAttributes found = folder.findPlain(name).orElseThrow(this::missing);
                        FileChannel channel = folder.open(name, READ);
                        try {
                            // A client of NFS asks its server about a file when it opens it, so the tag is taken
                            // afterwards.
                            EntityTags.opened(
                                    location, () -> tags.of(folder.path().resolve(name), found));
                        } catch (IOException e) {
                            channel.close();
                            throw e;
                        }
                        return new ChannelInput(location, channel);
                    })
                    .orElseThrow(this::missing);
        }

        private FileNotFoundException missing() {
            return new FileNotFoundException("there is no file " + location);
        }
    }

    private final class OutputFile implements TrinoOutputFile {
        private final Location location;
        private final Path path;

        OutputFile(Location location) {
            this.location = location;
            path = path(location);
        }

        @Override
        public OutputStream create(AggregatedMemoryContext memory) throws IOException {
            try (OpenFolder folder = open(path.getParent(), true)) {
                FileChannel channel = folder.open(path.getFileName(), CREATE_NEW, WRITE);
                try {
                    folder.sync();
                } catch (IOException e) {
                    channel.close();
                    throw e;
                }
                return new BufferedOutputStream(new SyncedOutput(channel));
            }
        }

        @Override
        public void createOrOverwrite(byte[] contents) throws IOException {
            writeWhole(contents, true);
        }

        @Override
        public void createExclusive(byte[] contents) throws IOException {
            writeWhole(contents, false);
        }

        /** The file is written under another name first, so that it appears all at once. */
        private void writeWhole(byte[] contents, boolean replace) throws IOException {
            Path draft = Path.of("." + UUID.randomUUID());
            try (OpenFolder folder = open(path.getParent(), true)) {
                try {
                    try (var output = new SyncedOutput(folder.open(draft, CREATE_NEW, WRITE))) {
                        output.write(contents);
                    }
                    if (replace) {
                        folder.entries().move(draft, folder.entries(), path.getFileName());
                    } else {
                        folder.link(path.getFileName(), draft);
                    }
                } finally {
                    folder.delete(draft);
                }
                folder.sync();
            }
        }

        @Override
        public Location location() {
            return location;
        }

        @Override
        public String toString() {
            return location.toString();
        }
    }
}
