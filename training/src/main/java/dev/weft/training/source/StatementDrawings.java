package dev.weft.training.source;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a statement has drawn while it has no job. The names are in its memory and the files under one lease, so they outlast any node
 * but its gateway. It is not thread-safe.
 */
public final class StatementDrawings implements Drawings, AutoCloseable {
    private static final int FRUITLESS_TRIES_MAX = 3;

    /** More than a scan has pieces, so only one that keeps losing them gets here. */
    private static final int TRIES_MAX = 200;

    private final double sourceCoreSeconds;
    private Map<String, FileRef> files = Map.of();
    private Optional<OpenLease> open = Optional.empty();

    /** @param sourceCoreSeconds 0 if it is not known */
    public StatementDrawings(double sourceCoreSeconds) {
        this.sourceCoreSeconds = sourceCoreSeconds;
    }

    /** Repeats work that the cluster fails, for as long as it keeps more. */
    public <T> T persistently(Supplier<T> work) {
        for (int tries = 1, fruitless = 0; ; tries++) {
            Map<String, FileRef> before = files;
            try {
                return work.get();
            } catch (ClusterException e) {
                fruitless = files.equals(before) ? fruitless + 1 : 0;
                if (fruitless == FRUITLESS_TRIES_MAX
                        || tries == TRIES_MAX
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }

    @Override
    public Map<String, FileRef> all() {
        return new TreeMap<>(files);
    }

    @Override
    public void change(Optional<Lease> lease, Consumer<Map<String, FileRef>> edit) {
        Map<String, FileRef> edited = all();
        edit.accept(edited);
        files = edited;
    }

    @Override
    public OptionalDouble sourceCoreSeconds() {
        return OptionalDouble.of(sourceCoreSeconds);
    }

    @Override
    public OpenLease openLease(Store store, String purpose) {
        open = open.or(() -> Optional.of(store.openScratchLease("A statement's scan of a source")));
        Lease shared = open.orElseThrow().lease();
        return new OpenLease() {
            @Override
            public Lease lease() {
                return shared;
            }

            @Override
            public void close() {}
        };
    }

    /** That of all its files, if it has written any. */
    public Optional<Lease> lease() {
        return open.map(OpenLease::lease);
    }

    @Override
    public void close() {
        open.ifPresent(OpenLease::close);
    }
}
