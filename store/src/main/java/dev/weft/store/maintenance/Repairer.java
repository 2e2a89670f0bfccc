package dev.weft.store.maintenance;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.transfer.FileReader;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Fetches the copies that this node lacks, the rarest first and at its {@linkplain RepairPace pace}, and remembers what
 * keeps it from doing so.
 */
public final class Repairer {
    private static final Logger log = Logger.get(Repairer.class);

    /** Bounds the effort spent in each round on files that cannot be had, and whose failure is no news. */
    private static final int FAILURES_MAX = 16;

    /** Bounds how many files are found to be lost in each round, since each costs reads of the catalog. */
    private static final int NEW_LOSSES_MAX = 200;

    /** A piece counts as at least this many bytes, since even a small file costs a call and two syncs. */
    private static final int PIECE_BYTES_MIN = 16 << 10;

    /** How far the fetching may run ahead of its pace before it waits. */
    private static final Duration LEAD_MAX = Duration.ofMillis(100);

    /** A fetch without a piece for so long stands still. */
    private static final Duration PIECE_PATIENCE = Duration.ofSeconds(10);

    private record Assignment(List<FileRef> files, RepairPace.Share share) {}

    private final Clock clock;
    private final LocalCopies copies;
    private final FileReader reader;
    private final BooleanSupplier diskInTrouble;
    private final RandomGenerator random;
    private final AtomicReference<Assignment> assignment = new AtomicReference<>();

    /** The assigned files that were lost when they were last tried. */
    private final Set<FileRef> lost = ConcurrentHashMap.newKeySet();

    private final RepairQueue queue = new RepairQueue();
    private volatile boolean diskRefuses;

    /** When the next piece is overdue, if the last try is under way or has failed. */
    private volatile Optional<Deadline> pieceDue = Optional.empty();

    private boolean failing;
    private Set<FileRef> lookedFor = Set.of();

    /** When the bytes that have been fetched are due, at the pace. */
    private long dueAtNanos;

    public Repairer(
            LocalCopies copies, FileReader reader, BooleanSupplier diskInTrouble, Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.dueAtNanos = clock.nanos();
        this.copies = copies;
        this.reader = reader;
        this.diskInTrouble = diskInTrouble;
        this.random = random;
    }

    /** Fetches the files that were last assigned, until that is done or a newer list takes its place. */
    public void work() {
        Assignment assigned = assignment.getAndSet(null);
        if (assigned == null) {
            return;
        }

        takeBackKept(assigned.files());

        List<FileRef> files = new ArrayList<>(assigned.files());
        // The order is fresh each time, so that files which cannot be had do not starve the others of their group.
        Collections.shuffle(files, random);
        if (!lost.isEmpty()) {
            lost.retainAll(new HashSet<>(files));
        }
        queue.refill(files, lost::contains, assigned.share());
        int lostMax = lost.size() + NEW_LOSSES_MAX;
        boolean refused = diskRefuses && !copies.canWrite();
        int restored = 0;
        int failures = 0;
        while (!queue.isEmpty() && failures < FAILURES_MAX && lost.size() < lostMax && assignment.get() == null) {
            FileRef file = queue.next();
            pieceDue = pieceDue.or(this::nextPiece);
            try {
                restored += obtain(file, assigned.share()) ? 1 : 0;
                lost.remove(file);
                queue.advance(true);
                pieceDue = Optional.empty();
            } catch (StoreException e) {
                queue.advance(false);
                refused |= e.reason() == Reason.DISK_FULL || e.reason() == Reason.DISK_FAILED;
                if (!noteLoss(file, e) && failures++ == 0 && !failing) {
                    log.warn("Cannot restore a copy: %s", e.getMessage());
                }
            }
        }
        diskRefuses = refused;
        failing = failures > 0;
        pieceDue = pieceDue.filter(_ -> failing);
        if (restored > 0) {
            log.info("Restored %d of %d missing copies", restored, files.size());
        }
    }

    void assign(List<FileRef> files, RepairPace.Share share) {
        assignment.set(new Assignment(files, share));
    }

    /** A group whose turn has not come is held up too, while nothing at all arrives. */
    boolean isHeldUpIn(int group) {
        return queue.hasFailedIn(group) || pieceDue.filter(Deadline::passed).isPresent();
    }

    private Optional<Deadline> nextPiece() {
        return Optional.of(Deadline.after(PIECE_PATIENCE, clock));
    }

    boolean isLost(FileRef file) {
        return lost.contains(file);
    }

    /** How many bytes of copies this node could take. That is none while its disk is full or failing. */
    long roomBytes() {
        return diskRefuses || diskInTrouble.getAsBoolean() ? 0 : Math.max(0, copies.freeBytes() - DiskReserve.BYTES);
    }

    /** This is quick and comes first, since reading the copies may take hours, in which writes could have their room. */
    private void takeBackKept(List<FileRef> assigned) {
        Set<Integer> groups = copies.kept().groups();
        Set<FileRef> candidates =
                assigned.stream().filter(file -> groups.contains(file.group())).collect(toSet());
        try {
            Sets.difference(candidates, lookedFor).forEach(copies::takeBack);
            lookedFor = candidates;
        } catch (StoreException _) {
            // The disk fails, as the repair itself will find and report.
        }
    }

    /** Returns whether there was anything to do. */
    private boolean obtain(FileRef file, RepairPace.Share share) {
        if (copies.has(file)) {
            return false;
        }
        if (!copies.recover(file)) {
            if (copies.freeBytes() - file.size() < DiskReserve.BYTES) {
                throw new StoreException(Reason.DISK_FULL, "This node has no room for file " + file);
            }
            reader.restore(file, bytes -> {
                if (!share.isDownToLastCopies(file.group())) {
                    keepPace(bytes, share.bytesPerSecond());
                }
                pieceDue = nextPiece();
            });
        }
        return true;
    }

    private void keepPace(int bytes, long bytesPerSecond) {
        long now = clock.nanos();
        long lead = Math.max(0, dueAtNanos - now)
                + TimeUnit.SECONDS.toNanos(Math.max(bytes, PIECE_BYTES_MIN)) / bytesPerSecond;
        dueAtNanos = now + lead;
        if (lead > LEAD_MAX.toNanos()) {
            try {
                // Some of the lead is left for fetching the next piece.
                clock.sleep(Duration.ofNanos(lead).minus(LEAD_MAX.dividedBy(2)));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ClusterException("Interrupted while restoring a copy", e);
            }
        }
    }

    /** Returns whether the failure is the first to show that the file is lost. */
    private boolean noteLoss(FileRef file, StoreException failure) {
        if (failure.reason() == Reason.LOST) {
            return lost.add(file);
        }
        lost.remove(file);
        return false;
    }
}
