package dev.weft.sql.trino.shortcut.statement;

import com.google.inject.Inject;
import dev.weft.cluster.base.Heap;
import java.util.IdentityHashMap;

/** Bounds the answers that are being collected, or that wait for their clients. One that many hold counts once. */
public final class HeldAnswers {
    private static final long BYTES_MAX = Heap.BYTES / 32;

    private final IdentityHashMap<Answer, Integer> holders = new IdentityHashMap<>();
    private long bytes;

    @Inject
    HeldAnswers() {}

    /** Returns false if there is no room. */
    public synchronized boolean hold(Answer answer) {
        long more = holders.containsKey(answer) ? 0 : answer.bytes();
        if (bytes + more > BYTES_MAX) {
            return false;
        }
        bytes += more;
        holders.merge(answer, 1, Integer::sum);
        return true;
    }

    public synchronized void release(Answer answer) {
        if (holders.merge(answer, -1, Integer::sum) == 0) {
            holders.remove(answer);
            bytes -= answer.bytes();
        }
    }
}
