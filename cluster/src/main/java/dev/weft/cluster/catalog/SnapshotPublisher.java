package dev.weft.cluster.catalog;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.Listeners;
import dev.weft.cluster.base.Registration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Holds a node's latest snapshot, and tells listeners of it on their own thread. */
public final class SnapshotPublisher {
    private final Executor listenerThread;
    private final Listeners<Snapshot> changes = new Listeners<>();
    private final AtomicBoolean changePending = new AtomicBoolean();
    private volatile Snapshot latest;

    /** @param listenerThread runs one task at a time */
    public SnapshotPublisher(Snapshot initial, Executor listenerThread) {
        this.latest = initial;
        this.listenerThread = listenerThread;
    }

    public Snapshot latest() {
        return latest;
    }

    /** Takes the snapshot unless it is older, or covers less, than the latest. */
    public synchronized void offer(Snapshot snapshot) {
        if (snapshot == latest
                || snapshot.revision() < latest.revision()
                || !snapshot.prefixes().containsAll(latest.prefixes())) {
            return;
        }
        Indivisible.make(() -> {
            latest = snapshot;
            notifyAll();
            if (!changePending.getAndSet(true)) {
                listenerThread.execute(this::tellListeners);
            }
        });
    }

    private void tellListeners() {
        changePending.set(false);
        changes.tell(latest);
    }

    /** Waits for the latest snapshot to reach the revision, and tells whether it did so in time. */
    public synchronized boolean awaitRevision(long revision, Deadline deadline) throws InterruptedException {
        while (latest.revision() < revision && !deadline.passed()) {
            NANOSECONDS.timedWait(this, deadline.remaining().toNanos());
        }
        return latest.revision() >= revision;
    }

    public Registration onChange(Consumer<Snapshot> listener) {
        return changes.add(listener);
    }
}
