package dev.weft.cluster.raft.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CommitDate;
import dev.weft.cluster.catalog.CommitDater;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Gives transactions their {@link CommitDate} on the leader, and knows which of them are still on their way through the log. */
public final class DatedChanges {
    private record Change(Instant date, CompletableFuture<?> decided) {}

    private final CommitDater dater;
    private final Set<Change> undecided = ConcurrentHashMap.newKeySet();

    public DatedChanges(CommitDater dater) {
        this.dater = dater;
    }

    /** @param decided is to be completed once the transaction is applied, or this gateway has given it up */
    byte[] date(String id, byte[] transaction, CompletableFuture<?> decided) {
        var date = new CommitDate(id);
        return date.isWantedIn(transaction) ? begin(decided).putOn(date, transaction) : transaction;
    }

    /** Returns a time at or after which all later transactions are dated, once those dated up to the moment are decided. */
    public Instant settleUpTo(Instant moment, Deadline deadline) throws InterruptedException {
        Instant now = now();
        CompletableFuture<?>[] awaited = undecided.stream()
                .filter(change -> !change.date.isAfter(moment))
                .map(Change::decided)
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(awaited).get(deadline.remaining().toNanos(), NANOSECONDS);
        } catch (ExecutionException | TimeoutException _) {
            throw new Proposer.StillWriting();
        }
        return now;
    }

    private synchronized CommitDater.Stamp begin(CompletableFuture<?> decided) {
        CommitDater.Stamp stamp = dater.stamp();
        var change = new Change(stamp.date(), decided);
        undecided.add(change);
        var _ = decided.whenComplete((_, _) -> undecided.remove(change));
        return stamp;
    }

    private synchronized Instant now() {
        return dater.now();
    }
}
