package dev.weft.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.weft.cluster.JoinCondition;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.server.cli.CommandException;
import dev.weft.store.node.StoreFolder;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a node from starting on the folder beneath a disk that is not mounted. It would take writes there, which the disk
 * then hides. A disk that was replaced is mounted, so its node rejoins.
 *
 * <p>The folder cannot tell the two apart, so each start notes elsewhere on the machine which mount points the folder lay
 * under. For a new node, {@code /etc/fstab} tells too. A new container has neither, so the catalog holds the note as well.
 */
final class MountGuard implements JoinCondition {
    private static final Logger LOG = Logger.get(MountGuard.class);
    private static final int FORMAT = 1;
    private static final String PREFIX = "cluster/mount/";

    /** The file by which an operator says that the node is to do without its disk. It holds for one start. */
    private static final String WAIVER = "without-disk";

    /** The mount points are those of the node's folder and of its store, which may have a disk of its own. */
    private record Note(int format, String folder, String mountPoint, String storeMountPoint) {
        boolean namesAMount() {
            return !Path.of(mountPoint).equals(Mounts.ROOT)
                    || !Path.of(storeMountPoint).equals(Mounts.ROOT);
        }
    }

    /** The note of the last node that started at an address. It counts while that node is a member. */
    private record SharedNote(String node, Note note) {}

    private final Path directory;
    private final Mounts mounts;
    private final List<Path> notes;
    private volatile boolean admitted;

    /** @param places the folders in which a note may be kept, the best first */
    MountGuard(Path directory, Mounts mounts, List<Path> places) {
        this.directory = directory;
        this.mounts = mounts;
        String name = Hashing.sha256()
                .hashString(Mounts.real(directory).toString(), UTF_8)
                .toString();
        this.notes = places.stream()
                .map(place -> place.resolve("disk-" + name.substring(0, 16) + ".json"))
                .toList();
    }

    static MountGuard of(Path directory) {
        List<Path> places = new ArrayList<>();
        // These are the unit's StateDirectory under systemd, which hides homes and /var/tmp from the node.
        Splitter.on(':')
                .omitEmptyStrings()
                .split(System.getenv().getOrDefault("STATE_DIRECTORY", ""))
                .forEach(folder -> places.add(Path.of(folder)));
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        places.add(Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", home + "/.local/state"), "weft"));
        places.add(Path.of("/var/tmp/weft-" + System.getProperty("user.name")));
        return new MountGuard(
                directory,
                Mounts.ofThisMachine(),
                places.stream().filter(Path::isAbsolute).toList());
    }

    /**
     * What lies beneath proves nothing, even if it is this very node: it may be what was copied onto the disk long ago.
     *
     * @throws CommandException if the folder's disk is not mounted
     */
    void check(boolean newNode) {
        Path store = StoreFolder.in(directory);
        for (Path file : notes) {
            read(file).ifPresent(this::requireMounted);
        }
        if (newNode) {
            mounts.expected().forEach(expected -> requireMounted(store, expected, "take it out of /etc/fstab"));
        }
    }

    /** Checks the catalog's note of this address, and then replaces it. */
    @Override
    public void require(Catalog catalog, Member self) {
        String key = PREFIX + self.address();
        Snapshot snapshot = catalog.snapshot(key);
        Optional<SharedNote> earlier = snapshot.get(key, SharedNote.class);
        if (!admitted) {
            earlier.filter(last -> Member.in(catalog.snapshot(Member.key(last.node())), last.node())
                            .isPresent())
                    .ifPresent(last -> requireMounted(last.note()));
            admitted = true;
        }
        var now = new SharedNote(self.id(), currentNote());
        if (earlier.map(last -> !last.equals(now)).orElse(now.note().namesAMount())) {
            catalog.commit(Transaction.on(snapshot).put(key, now).build());
        }
    }

    private Note currentNote() {
        return new Note(
                FORMAT,
                Mounts.real(directory).toString(),
                mounts.holding(directory).toString(),
                mounts.holding(StoreFolder.in(directory)).toString());
    }

    /** Notes where the folder lies now. A node that finds no place for that goes on without. */
    void note() {
        Note note = currentNote();
        Path mountPoint = Path.of(note.mountPoint());
        boolean wanted = note.namesAMount();
        for (Path file : notes) {
            // A note on the disk itself would be away just when it is needed.
            boolean outside =
                    mountPoint.equals(Mounts.ROOT) || !Mounts.real(file).startsWith(mountPoint);
            try {
                if (wanted && outside) {
                    write(file, note);
                    wanted = false;
                } else if (Files.deleteIfExists(file)) {
                    DurableFiles.sync(folderOf(file));
                }
            } catch (IOException e) {
                LOG.debug(e, "Cannot keep a note in %s", file);
            }
        }
        if (wanted) {
            LOG.info("There is no place outside %s to note that it is a mount point; tried %s", mountPoint, notes);
        }
        try {
            Files.deleteIfExists(directory.resolve(WAIVER));
        } catch (IOException e) {
            LOG.warn("Delete %s, or a missing disk will not be noticed: %s", directory.resolve(WAIVER), e);
        }
    }

    private void requireMounted(Note note) {
        Path waiver = directory.resolve(WAIVER);
        if (!Files.exists(waiver)) {
            requireMounted(directory, Path.of(note.mountPoint()), "create the file " + waiver);
            requireMounted(StoreFolder.in(directory), Path.of(note.storeMountPoint()), "create the file " + waiver);
        }
    }

    private void requireMounted(Path path, Path mountPoint, String remedy) {
        if (mounts.liesBeneathMissing(path, mountPoint)) {
            throw new CommandException(
                    "the disk of %s is not mounted at %s. Mount it, or mount an empty one in its place. If it is gone for good and the node is to do without one, %s"
                            .formatted(directory, mountPoint, remedy));
        }
    }

    private static void write(Path file, Note note) throws IOException {
        if (!read(file).equals(Optional.of(note))) {
            DurableFiles.createDirectories(folderOf(file));
            if (!isOwn(folderOf(file))) {
                throw new IOException("its folder belongs to another user");
            }
            DurableFiles.replace(file, Json.toBytes(note));
        }
    }

    private static Optional<Note> read(Path file) {
        try {
            return isOwn(file)
                    ? Optional.ofNullable(Json.read(Files.readAllBytes(file), Note.class))
                            .filter(note -> note.format() == FORMAT)
                    : Optional.empty();
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static Path folderOf(Path file) {
        return requireNonNull(file.getParent());
    }

    /** Anyone may make files in {@code /var/tmp}. */
    private static boolean isOwn(Path path) throws IOException {
        return Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
    }
}
