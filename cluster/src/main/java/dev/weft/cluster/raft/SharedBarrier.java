package dev.weft.cluster.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CatalogRetries.Attempt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets concurrent readers share one round trip to the leader. A round serves only the readers that had arrived before
 * it began.
 */
final class SharedBarrier {
    private final AtomicLong arrivals = new AtomicLong();
    private final ReentrantLock running = new ReentrantLock(true);
    private long served;

    void pass(Attempt<?> round, Deadline deadline) throws InterruptedException {
        long ticket = arrivals.incrementAndGet();
        if (!running.tryLock(deadline.remaining().toNanos(), NANOSECONDS)) {
            throw new ClusterException("An earlier read is still waiting");
        }
        try {
            if (served < ticket) {
                long arrivedBefore = arrivals.get();
                round.run(deadline);
                served = arrivedBefore;
            }
        } finally {
            running.unlock();
        }
    }
}
