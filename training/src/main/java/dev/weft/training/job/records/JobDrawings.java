package dev.weft.training.job.records;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.StatementDrawings;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A job's {@link Drawings}, in one record of a few names. It stands beside the job's own, so that keeping a piece conflicts with no commit. It
 * is written only while the job is active, and whatever ends or deletes the job deletes it.
 */
public record JobDrawings(Catalog catalog, Job job) implements Drawings {
    public static final String PREFIX = "drawn/";

    private static final int TRIES_MAX = 4;

    private record Kept(Map<String, FileRef> files) {}

    @Override
    public Map<String, FileRef> all() {
        return in(catalog.snapshot());
    }

    private Map<String, FileRef> in(Snapshot snapshot) {
        return new TreeMap<>(
                snapshot.get(key(job.id()), Kept.class).map(Kept::files).orElse(Map.of()));
    }

    /** Outlasts a short outage, since the files that an edit adds would go with their lease. */
    @Override
    public void change(Optional<Lease> lease, Consumer<Map<String, FileRef>> edit) {
        for (int tries = 1; ; tries++) {
            try {
                commit(lease, edit);
                return;
            } catch (CatalogUnavailable e) {
                if (tries == TRIES_MAX
                        || catalog.isInLongOutage()
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }

    private void commit(Optional<Lease> lease, Consumer<Map<String, FileRef>> edit) {
        String key = key(job.id());
        catalog.update(snapshot -> {
            if (Jobs.find(snapshot, job.id()).filter(Job::isActive).isEmpty()) {
                throw new ClusterException("The job has ended");
            }
            Map<String, FileRef> files = in(snapshot);
            edit.accept(files);
            Transaction.Builder change = Transaction.on(snapshot)
                    .requireUnchanged(Jobs.key(job.id()))
                    .requireUnchanged(key);
            lease.ifPresent(guarding -> guarding.guard(change));
            return (files.equals(in(snapshot))
                            ? change
                            : change.put(key, new Kept(files), FileRef.names(files.values())))
                    .build();
        });
    }

    @Override
    public OptionalDouble sourceCoreSeconds() {
        return OptionalDouble.of(job.recipe().orElseThrow().model().inputs().scanCoreSeconds());
    }

    /** Gives a job what its statement has drawn, in the transaction that records it. */
    public static Transaction.Builder handOver(Transaction.Builder change, Job job, StatementDrawings drawn) {
        Map<String, FileRef> files = drawn.all();
        return files.isEmpty() || job.search().isPresent()
                ? change
                : drawn.lease()
                        .orElseThrow()
                        .guard(change)
                        .put(key(job.id()), new Kept(files), FileRef.names(files.values()));
    }

    /** This needs no condition, so it also takes what is kept after the transaction's snapshot. */
    static Transaction.Builder delete(Transaction.Builder change, long job) {
        return change.delete(key(job));
    }

    private static String key(long job) {
        return PREFIX + job;
    }
}
