package dev.weft.store.disk;

import dev.weft.cluster.base.DiskReserve;
import dev.weft.cluster.base.Indivisible;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import io.airlift.log.Logger;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The copies on this node's disk. A copy is listed only once it is synced, and not while its last read has failed. */
public final class LocalCopies {
    /** What came of looking for a copy on the disk. */
    public enum Finding {
        READ,
        /** The copy is not there, or does not hold the bytes that were written. */
        NO_GOOD_COPY,
        /** The disk gave an error, which may pass. */
        CANNOT_READ
    }

    private static final Logger log = Logger.get(LocalCopies.class);
    private static final String DRAFT_PREFIX = "draft-";
    private static final long BYTES_FOR_A_NAME = 4 << 20;

    private final Disk disk;
    private final KeptCopies kept;
    private final String machine;
    private final FilesByGroup present = new FilesByGroup();

    /**
     * Copies in which a read or the deletion has failed, or that were taken back and have not been read yet. Each stays on the disk until it is replaced or collected, since its other
     * chunks may be all that is left of the file.
     */
    private final Set<FileRef> damaged = ConcurrentHashMap.newKeySet();

    /** Drafts whose deletion has failed. */
    private final Set<String> leftDrafts = ConcurrentHashMap.newKeySet();

    private final AtomicLong drafts = new AtomicLong();
    private final AtomicLong refusals = new AtomicLong();
    private final AtomicLong losses = new AtomicLong();

    public LocalCopies(Disk disk, String machine) {
        this(KeptCopies.none(disk), machine);
    }

    /** @param kept the other copies on the same disk, which the node no longer needs */
    public LocalCopies(KeptCopies kept, String machine) {
        this.disk = kept.disk();
        this.kept = kept;
        this.machine = machine;
        try {
            // The last process may have died between naming a copy and syncing the name.
            disk.syncNames();
            for (String name : disk.list()) {
                if (name.startsWith(DRAFT_PREFIX)) {
                    disk.delete(name);
                } else {
                    recognize(name).ifPresent(present::add);
                }
            }
        } catch (IOException e) {
            throw explain(e);
        }
    }

    public DraftCopy draft(FileId id) {
        String name = DRAFT_PREFIX + drafts.incrementAndGet();
        try {
            return new DraftCopy(this, id, name, create(name));
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** A file system may run out of places for files while it still has bytes. */
    private Disk.Output create(String name) throws IOException {
        try {
            return disk.create(name);
        } catch (IOException e) {
            if (!isForWantOfRoom(e) || kept.giveUp(BYTES_FOR_A_NAME) == 0) {
                throw e;
            }
            return disk.create(name);
        }
    }

    public boolean has(FileRef file) {
        return present.contains(file);
    }

    /** Whether there is a copy here, though it may be damaged. */
    public boolean knows(FileRef file) {
        return present.contains(file) || damaged.contains(file);
    }

    /** Like {@link #has}, but looks at the disk: the copy is there, and has the right length. */
    public boolean confirm(FileRef file) {
        return has(file) && read(file, 0, ByteBuffer.allocate(0));
    }

    /** The copies believed to be good. Only this class may change the set. */
    public FilesByGroup good() {
        return present;
    }

    /** A live view of the copies in which a read has failed. */
    public Set<FileRef> damaged() {
        return Collections.unmodifiableSet(damaged);
    }

    /** How many copies have been found bad or gone since the start. */
    public long losses() {
        return losses.get();
    }

    /** How many writes have failed for want of room since the start. */
    public long refusals() {
        return refusals.get();
    }

    /** Fills the buffer with verified bytes from a copy that is known here, or leaves its position alone and returns false. */
    public boolean read(FileRef file, long position, ByteBuffer into) {
        return knows(file) && look(file, position, into) == Finding.READ;
    }

    /** Like {@link #read}, but goes to the disk whatever is known here, since a copy that was gone may be back, or be kept. */
    public Finding look(FileRef file, long position, ByteBuffer into) {
        boolean believedGood = present.contains(file);
        try {
            kept.readAnywhere(file, position, into.slice());
            into.position(into.limit());
            return Finding.READ;
        } catch (ClosedByInterruptException e) {
            throw new UncheckedIOException("Interrupted while reading file " + file, e);
        } catch (IOException e) {
            if (believedGood) {
                doubt(file, e);
            }
            return e instanceof NoSuchFileException || e instanceof CorruptCopyException || e instanceof EOFException
                    ? Finding.NO_GOOD_COPY
                    : Finding.CANNOT_READ;
        }
    }

    /** Saves a kept copy from being given up, if there is one. It is listed once {@link #recover} has read it. */
    public synchronized void takeBack(FileRef file) {
        try {
            Indivisible.make(() -> {
                if (!present.contains(file) && kept.takeBack(file)) {
                    damaged.add(file);
                }
            });
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** Lists a copy again if all of it can be read after all, and returns whether it could. */
    public boolean recover(FileRef file) {
        takeBack(file);
        var buffer = ByteBuffer.allocate((int) Math.min(CopyFormat.TRANSFER_BYTES, file.size()));
        long position = 0;
        do {
            int length = (int) Math.min(buffer.capacity(), file.size() - position);
            if (look(file, position, buffer.clear().limit(length)) != Finding.READ) {
                return false;
            }
            position += length;
        } while (position < file.size());
        try {
            disk.syncNames();
        } catch (IOException e) {
            throw explain(e);
        }
        return listUnlessDeleted(file);
    }

    /** Deletes a copy without syncing. A copy that comes back after a power loss is simply collected again. */
    public synchronized void delete(FileRef file) {
        Indivisible.make(() -> {
            present.remove(file);
            deleteAmong(damaged, file);
        });
    }

    public void deleteLeftDrafts() {
        leftDrafts.forEach(draft -> deleteAmong(leftDrafts, draft));
    }

    /** Like {@link #delete}, but the copy goes among the {@link KeptCopies}. */
    public synchronized void retire(FileRef file) {
        Indivisible.make(() -> {
            present.remove(file);
            if (kept.keep(file)) {
                damaged.remove(file);
            } else {
                delete(file);
            }
        });
    }

    public KeptCopies kept() {
        return kept;
    }

    /** Whether the disk takes a tiny copy just now. */
    public boolean canWrite() {
        try (DraftCopy probe = draft(new FileId(0, 0))) {
            probe.seal();
            probe.sync();
            return true;
        } catch (StoreException _) {
            return false;
        }
    }

    /** Kept copies count as free. */
    public long freeBytes() {
        try {
            return kept.room().freeBytes();
        } catch (IOException _) {
            return 0;
        }
    }

    Disk disk() {
        return disk;
    }

    void install(String draft, FileRef file) throws IOException {
        Indivisible.make(() -> {
            disk.rename(draft, file.toString());
            try {
                disk.syncNames();
            } catch (IOException e) {
                if (!present.contains(file) && !damaged.contains(file)) {
                    delete(file);
                }
                throw e;
            }
            list(file);
        });
    }

    void abandon(String draft, Disk.Output output) {
        try {
            output.close();
        } catch (IOException _) {
            // Its bytes are not wanted anyway.
        }
        deleteAmong(leftDrafts, draft);
    }

    void requireSpace() throws IOException {
        if (kept.room().make(DiskReserve.BYTES) < DiskReserve.BYTES) {
            throw new IOException("No space left on device");
        }
    }

    StoreException explain(IOException cause) {
        String message = String.valueOf(cause.getMessage());
        if (isForWantOfRoom(cause)) {
            refusals.incrementAndGet();
            return new StoreException(Reason.DISK_FULL, "The disk of machine %s is full".formatted(machine), cause);
        }
        if (cause instanceof ClosedByInterruptException) {
            return new StoreException(Reason.DISK_FAILED, "Interrupted while writing a file", cause);
        }
        return new StoreException(
                Reason.DISK_FAILED, "The disk of machine %s failed: %s".formatted(machine, message), cause);
    }

    /** The JDK has no type for these errors. */
    private static boolean isForWantOfRoom(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains("No space left") || message.contains("quota exceeded");
    }

    private synchronized void doubt(FileRef file, IOException failure) {
        if (present.remove(file)) {
            try {
                damaged.add(file);
            } catch (OutOfMemoryError e) {
                throw Indivisible.cutShortBy(e);
            }
            losses.incrementAndGet();
            log.warn(
                    "The copy of file %s %s",
                    file, failure instanceof NoSuchFileException ? "has vanished" : "is bad: " + failure.getMessage());
        }
    }

    private synchronized boolean listUnlessDeleted(FileRef file) {
        takeBack(file);
        if (look(file, 0, ByteBuffer.allocate(0)) != Finding.READ) {
            return false;
        }
        Indivisible.make(() -> list(file));
        return true;
    }

    private void list(FileRef file) {
        present.add(file);
        damaged.remove(file);
    }

    /** Deletes a file, which is among those that are left to a later sweep only if that fails. */
    private <T> void deleteAmong(Set<T> left, T file) {
        try {
            disk.delete(file.toString());
            left.remove(file);
        } catch (IOException e) {
            if (left.add(file)) {
                log.warn("Cannot delete %s: %s", file, e.getMessage());
            }
        }
    }

    static Optional<FileRef> recognize(String name) {
        try {
            return Optional.of(FileRef.parse(name));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
