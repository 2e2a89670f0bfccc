package dev.weft.faults.rig;

import static dev.weft.faults.rig.Sandbox.shell;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;

/** A node's files. Inside the sandbox they have an ext4 file system of their own, which can fill up or lose power. */
public final class Disk {
    private final Path root;
    private final Path image;
    private final Path backup;
    private final Path logs;
    private boolean halted;

    Disk(Path root, Path logs) {
        this.root = root;
        this.logs = logs;
        image = Path.of(root + ".image");
        backup = Path.of(root + ".backup");
        shell("mkdir -p '%s' '%s'", root, logs);
        if (Sandbox.isInside()) {
            shell("truncate -s 3G '%1$s'; mkfs.ext4 -q -m 0 '%1$s'; mount -o loop '%1$s' '%2$s'", image, root);
        }
        wipe();
    }

    Path data() {
        return root.resolve("data");
    }

    /** Empties the disk. The logs are kept elsewhere, so that they outlive whatever happens here. */
    public synchronized void wipe() {
        shell("rm -rf '%1$s'; mkdir '%1$s'; ln -s '%2$s' '%1$s/logs'", data(), logs);
    }

    /** Deletes the catalog, but keeps the node's identity and its files. */
    public synchronized void loseCatalog() {
        shell("rm -r '%s/cluster/raft'", data());
    }

    /** Copies the disk. The node must be still meanwhile. */
    public void backUp() {
        shell("rm -rf '%2$s'; cp -a '%1$s' '%2$s'", data(), backup);
    }

    public synchronized void restoreBackup() {
        shell("rm -rf '%1$s'; cp -a '%2$s' '%1$s'; sync -f '%1$s'", data(), backup);
    }

    /** Shuts the file system down without flushing: all that is not synced is lost, and every call fails from now on. */
    public synchronized void halt() {
        halted = true;
        shell("xfs_io -x -c shutdown '%s'", root);
    }

    /** Mounts a halted disk again. The node must be dead. */
    public synchronized void recover() {
        shell("umount '%2$s'; mount -o loop '%1$s' '%2$s'", image, root);
        halted = false;
    }

    /** Takes all free space, including any that has come free since the last call. */
    public void fill() {
        shell("""
                cd '%s'; free=$(df --output=avail -k . | tail -1); touch filler
                fallocate -o $(stat -c %%s filler) -l $((free + 1024))K filler || true""", root);
    }

    public void unfill() {
        shell("rm '%s/filler'", root);
    }

    /** The length of a file in the store. It is 0 if there is no such file, and unknown while the disk is halted. */
    synchronized OptionalLong lengthOf(String file) {
        return halted
                ? OptionalLong.empty()
                : OptionalLong.of(data().resolve("store").resolve(file).toFile().length());
    }

    /**
     * Flips one bit in each of some files under a folder of the node. Returns how many it hit. It may hit either copy of the
     * node's identity but not both, since the node then waits for an operator.
     */
    public int flipBits(String folder, int files, Random random) {
        List<Path> victims = new ArrayList<>();
        list(data().resolve(folder), victims);
        Collections.shuffle(victims, random);
        victims.removeAll(victims.stream()
                .filter(file -> file.endsWith("identity.json") || file.endsWith("identity-spare.json"))
                .skip(1)
                .toList());
        return (int) victims.stream()
                .filter(file -> flipBit(file, random))
                .limit(files)
                .count();
    }

    /** Lists the files under a path. Unlike {@link Files#walk}, this puts up with files that vanish. */
    private static void list(Path path, List<Path> files) {
        String[] names = path.toFile().list();
        if (names == null) {
            files.add(path);
        } else if (!path.endsWith("store/kept")) {
            // Nothing reads the copies that are merely kept, and they would draw most of the harm.
            Stream.of(names).sorted().forEach(name -> list(path.resolve(name), files));
        }
    }

    private static boolean flipBit(Path file, Random random) {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            if (channel.size() == 0) {
                return false;
            }
            long position = random.nextLong(channel.size());
            var value = ByteBuffer.allocate(1);
            channel.read(value, position);
            channel.write(
                    value.put(0, (byte) (value.get(0) ^ 1 << random.nextInt(8))).rewind(), position);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void discard() {
        shell("umount -l '%1$s' 2>/dev/null || true; rm -rf '%1$s' '%2$s' '%3$s'", root, image, backup);
    }
}
