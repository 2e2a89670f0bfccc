package dev.weft.store.maintenance;

import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.transfer.FileReader;
import io.airlift.log.Logger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;

/** Fetches the copies that this node lacks, one at a time. */
public final class Repairer {
    private static final Logger log = Logger.get(Repairer.class);

    /** Bounds the effort spent in each round on files that nobody has. */
    private static final int FAILURES_MAX = 16;

    private final LocalCopies copies;
    private final FileReader reader;
    private final RandomGenerator random;
    private final AtomicReference<List<FileRef>> assignment = new AtomicReference<>();
    private boolean failing;

    public Repairer(LocalCopies copies, FileReader reader, RandomGenerator random) {
        this.copies = copies;
        this.reader = reader;
        this.random = random;
    }

    /** Fetches the files that were last assigned, until that is done or a newer list takes its place. */
    public void work() {
        List<FileRef> assigned = assignment.getAndSet(null);
        if (assigned == null) {
            return;
        }
        // The order is fresh each time, so that lost files cannot starve the others.
        List<FileRef> files = new ArrayList<>(assigned);
        Collections.shuffle(files, random);
        int restored = 0;
        int failures = 0;
        for (FileRef file : files) {
            if (failures == FAILURES_MAX || assignment.get() != null) {
                break;
            }
            try {
                if (!copies.has(file)) {
                    reader.restore(file);
                    restored++;
                }
            } catch (StoreException e) {
                if (failures++ == 0 && !failing) {
                    log.warn("Cannot restore a copy: %s", e.getMessage());
                }
            }
        }
        failing = failures > 0;
        if (restored > 0) {
            log.info("Restored %d of %d missing copies", restored, files.size());
        }
    }

    void assign(List<FileRef> files) {
        assignment.set(files);
    }
}
