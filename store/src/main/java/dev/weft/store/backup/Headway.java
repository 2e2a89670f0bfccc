package dev.weft.store.backup;

import dev.weft.cluster.base.ClusterException;
import java.util.concurrent.atomic.AtomicLong;

/** How far a backup or a restore has come, and the way to stop it. */
public final class Headway {
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong bytesDone = new AtomicLong();
    private volatile boolean cancelled;

    public long bytes() {
        return bytes.get();
    }

    public long bytesDone() {
        return bytesDone.get();
    }

    public void cancel() {
        cancelled = true;
    }

    public boolean isCancelled() {
        return cancelled;
    }

    public void checkNotCancelled() {
        if (cancelled) {
            throw new ClusterException("It was cancelled");
        }
    }

    void expect(long more) {
        bytes.addAndGet(more);
    }

    void advance(long more) {
        bytesDone.addAndGet(more);
    }
}
