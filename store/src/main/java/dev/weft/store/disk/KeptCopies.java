package dev.weft.store.disk;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.weft.cluster.base.DiskRoom;
import dev.weft.cluster.base.Registration;
import dev.weft.store.FileRef;
import io.airlift.log.Logger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Copies that this node no longer needs, kept in case a catalog names them again or their other copies go bad. They go
 * when their time is up, or sooner if anything wants their room.
 *
 * <p>A copy lies under its own name in {@code kept/T/}, where T is the second at which its batch closed. So the disk is the
 * only index: memory holds a few figures for each of some two dozen batches, however many files there are.
 */
public final class KeptCopies implements DiskRoom.Yielding, AutoCloseable {
    private static final Logger log = Logger.get(KeptCopies.class);
    private static final String FOLDER = "kept";
    private static final int BATCHES_PER_RETENTION = 24;
    private static final long BLOCK_BYTES = 4096;

    private static final class Batch {
        final long closesAt;
        final Multiset<Integer> groups = HashMultiset.create();
        long bytes;

        Batch(long closesAt) {
            this.closesAt = closesAt;
        }

        String folder() {
            return FOLDER + "/" + closesAt;
        }

        String nameOf(FileRef file) {
            return folder() + "/" + file;
        }
    }

    private final Disk disk;
    private final Duration retention;
    private final InstantSource time;
    private final DiskRoom room;
    private final Registration yielding;
    private final NavigableMap<Long, Batch> batches = new TreeMap<>();
    private volatile long bytes;

    /** @param time outlasts a restart, and must not jump ahead */
    public KeptCopies(Disk disk, Duration retention, InstantSource time) throws IOException {
        this.disk = disk;
        this.retention = retention;
        this.time = time;
        try (Stream<String> folders = disk.list(FOLDER)) {
            for (String folder : folders.toList()) {
                Long closesAt = Longs.tryParse(folder);
                if (closesAt != null) {
                    load(batches.computeIfAbsent(closesAt, Batch::new));
                }
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        room = disk.room();
        yielding = room.add(this);
    }

    /** For a disk from which unneeded copies are deleted at once. */
    public static KeptCopies none(Disk disk) {
        try {
            return new KeptCopies(disk, Duration.ZERO, InstantSource.system());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Disk disk() {
        return disk;
    }

    /** The disk's room, in which these copies count as free. */
    public DiskRoom room() {
        return room;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    /** The copy groups that the kept copies belong to. */
    public synchronized Set<Integer> groups() {
        Set<Integer> groups = new HashSet<>();
        batches.values().forEach(batch -> groups.addAll(batch.groups.elementSet()));
        return groups;
    }

    /** The oldest copies go first. */
    @Override
    public synchronized long giveUp(long wantedBytes) {
        long before = bytes;
        long freed = 0;
        for (Batch batch : List.copyOf(batches.values())) {
            freed += delete(batch, _ -> true, () -> before - bytes >= wantedBytes);
        }
        return freed;
    }

    /** Deletes some of the copies whose time is up, but none of these groups. */
    public synchronized void expire(Set<Integer> sparedGroups, int countMax) {
        long due = retention.isZero() ? Long.MAX_VALUE : now() - retention.toSeconds();
        forgetEmptyBatches();
        long after = count() - countMax;
        for (Batch batch : List.copyOf(batches.headMap(due, true).values())) {
            if (!sparedGroups.containsAll(batch.groups.elementSet())) {
                delete(batch, file -> !sparedGroups.contains(file.group()), () -> count() <= after);
            }
        }
    }

    @Override
    public void close() {
        yielding.close();
    }

    /** Moves a copy here from among the node's own, and returns whether it did. */
    synchronized boolean keep(FileRef file) {
        if (retention.isZero()) {
            return false;
        }
        long period = Math.max(1, retention.toSeconds() / BATCHES_PER_RETENTION);
        Batch batch = batches.computeIfAbsent((now() / period + 1) * period, Batch::new);
        try {
            disk.rename(file.toString(), batch.nameOf(file));
        } catch (IOException e) {
            log.debug(e, "Cannot keep file %s", file);
            return false;
        }
        count(batch, file, 1);
        return true;
    }

    /** Moves a copy back among the node's own, and returns whether there was one. */
    synchronized boolean takeBack(FileRef file) throws IOException {
        for (Batch batch : thatMayHave(file)) {
            try {
                disk.rename(batch.nameOf(file), file.toString());
                count(batch, file, -1);
                return true;
            } catch (NoSuchFileException _) {
                // Another batch may have it.
            }
        }
        return false;
    }

    /** Fills the buffer with verified bytes of a copy, whether it is among the node's own or kept. */
    public void readAnywhere(FileRef file, long position, ByteBuffer into) throws IOException {
        try (Disk.Input input = openAnywhere(file)) {
            CopyFormat.read(file, input, position, into);
        }
    }

    private Disk.Input openAnywhere(FileRef file) throws IOException {
        try {
            return disk.open(file.toString());
        } catch (NoSuchFileException _) {
            return openWhileNothingMoves(file);
        }
    }

    private synchronized Disk.Input openWhileNothingMoves(FileRef file) throws IOException {
        for (Batch batch : thatMayHave(file)) {
            try {
                return disk.open(batch.nameOf(file));
            } catch (NoSuchFileException _) {
                // Another batch may have it.
            }
        }
        return disk.open(file.toString());
    }

    private List<Batch> thatMayHave(FileRef file) {
        return batches.reversed().values().stream()
                .filter(batch -> batch.groups.contains(file.group()))
                .toList();
    }

    private void load(Batch batch) throws IOException {
        try (Stream<FileRef> files = filesOf(batch)) {
            files.forEach(file -> count(batch, file, 1));
        }
    }

    /** Deletes the chosen copies of a batch until it is enough, and returns their bytes. */
    private long delete(Batch batch, Predicate<FileRef> chosen, BooleanSupplier enough) {
        if (enough.getAsBoolean()) {
            return 0;
        }
        long freed = 0;
        try (Stream<FileRef> listing = filesOf(batch)) {
            boolean emptied = true;
            Iterator<FileRef> files = listing.iterator();
            while (files.hasNext() && !enough.getAsBoolean()) {
                FileRef file = files.next();
                if (chosen.test(file)) {
                    disk.delete(batch.nameOf(file));
                    count(batch, file, -1);
                    freed += bytesOnDisk(file);
                } else {
                    emptied = false;
                }
            }
            if (emptied && !files.hasNext()) {
                forget(batch);
            }
        } catch (IOException | UncheckedIOException e) {
            log.warn("Cannot delete the files in %s: %s", batch.folder(), e);
        }
        return freed;
    }

    private void forgetEmptyBatches() {
        for (Batch batch : List.copyOf(batches.values())) {
            try (Stream<FileRef> files = filesOf(batch)) {
                if (files.findAny().isEmpty()) {
                    forget(batch);
                }
            } catch (IOException | UncheckedIOException e) {
                log.debug(e, "Cannot look into %s", batch.folder());
            }
        }
    }

    /** The batch may still count copies, if an operator has deleted those. */
    private synchronized void forget(Batch batch) throws IOException {
        bytes -= batch.bytes;
        batches.remove(batch.closesAt);
        disk.delete(batch.folder());
        if (batches.isEmpty()) {
            disk.delete(FOLDER);
        }
    }

    private Stream<FileRef> filesOf(Batch batch) throws IOException {
        return disk.list(batch.folder()).map(LocalCopies::recognize).flatMap(Optional::stream);
    }

    private synchronized void count(Batch batch, FileRef file, int change) {
        batch.groups.setCount(file.group(), Math.max(0, batch.groups.count(file.group()) + change));
        batch.bytes += change * bytesOnDisk(file);
        bytes += change * bytesOnDisk(file);
    }

    private long count() {
        return batches.values().stream().mapToLong(batch -> batch.groups.size()).sum();
    }

    private long now() {
        return time.instant().getEpochSecond();
    }

    private static long bytesOnDisk(FileRef file) {
        return Math.ceilDiv(CopyFormat.lengthOnDisk(file.size()), BLOCK_BYTES) * BLOCK_BYTES;
    }
}
