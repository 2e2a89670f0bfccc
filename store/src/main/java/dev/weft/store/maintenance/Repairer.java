package dev.weft.store.maintenance;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.transfer.FileReader;
import io.airlift.log.Logger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Fetches the copies that this node lacks, one at a time, and remembers what keeps it from doing so. */
public final class Repairer {
    private static final Logger log = Logger.get(Repairer.class);

    /** Bounds the effort spent in each round on files that cannot be had, and whose failure is no news. */
    private static final int FAILURES_MAX = 16;

    /** Bounds how many files are found to be lost in each round, since each costs reads of the catalog. */
    private static final int NEW_LOSSES_MAX = 200;

    private final LocalCopies copies;
    private final FileReader reader;
    private final BooleanSupplier diskInTrouble;
    private final RandomGenerator random;
    private final AtomicReference<List<FileRef>> assignment = new AtomicReference<>();

    /** The assigned files that were lost when they were last tried. */
    private final Set<FileRef> lost = ConcurrentHashMap.newKeySet();

    private volatile boolean diskRefuses;
    private boolean failing;
    private Set<FileRef> lookedFor = Set.of();

    public Repairer(LocalCopies copies, FileReader reader, BooleanSupplier diskInTrouble, RandomGenerator random) {
        this.copies = copies;
        this.reader = reader;
        this.diskInTrouble = diskInTrouble;
        this.random = random;
    }

    /** Fetches the files that were last assigned, until that is done or a newer list takes its place. */
    public void work() {
        List<FileRef> assigned = assignment.getAndSet(null);
        if (assigned == null) {
            return;
        }

        takeBackKept(assigned);

        // The order is fresh each time, so that files which cannot be had do not starve the others.
        List<FileRef> files = new ArrayList<>(assigned);
        Collections.shuffle(files, random);
        if (!lost.isEmpty()) {
            lost.retainAll(new HashSet<>(files));
            files.sort(Comparator.comparing(lost::contains));
        }
        int lostMax = lost.size() + NEW_LOSSES_MAX;
        boolean refused = diskRefuses && !copies.canWrite();
        int restored = 0;
        int failures = 0;
        for (FileRef file : files) {
            if (failures == FAILURES_MAX || lost.size() == lostMax || assignment.get() != null) {
                break;
            }
            try {
                restored += obtain(file) ? 1 : 0;
                lost.remove(file);
            } catch (StoreException e) {
                refused |= e.reason() == Reason.DISK_FULL || e.reason() == Reason.DISK_FAILED;
                if (!noteLoss(file, e) && failures++ == 0 && !failing) {
                    log.warn("Cannot restore a copy: %s", e.getMessage());
                }
            }
        }
        diskRefuses = refused;
        failing = failures > 0;
        if (restored > 0) {
            log.info("Restored %d of %d missing copies", restored, files.size());
        }
    }

    void assign(List<FileRef> files) {
        assignment.set(files);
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
    private boolean obtain(FileRef file) {
        if (copies.has(file)) {
            return false;
        }
        if (!copies.recover(file)) {
            if (copies.freeBytes() - file.size() < DiskReserve.BYTES) {
                throw new StoreException(Reason.DISK_FULL, "This node has no room for file " + file);
            }
            reader.restore(file);
        }
        return true;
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
