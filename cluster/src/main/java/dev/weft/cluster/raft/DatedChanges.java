package dev.weft.cluster.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CommitDate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Gives transactions their {@link CommitDate} on the leader, and knows which of them are still on their way through the log. */
final class DatedChanges {
    private record Change(Instant date, CompletableFuture<?> decided) {}

    private final InstantSource clock;
    private final Set<Change> undecided = ConcurrentHashMap.newKeySet();

    DatedChanges(InstantSource clock) {
        this.clock = clock;
    }

    /** @param decided is to be completed once the transaction is applied, or this gateway has given it up */
    byte[] date(String id, byte[] transaction, CompletableFuture<?> decided) {
        var date = new CommitDate(id);
        return date.isWantedIn(transaction) ? date.fillIn(transaction, begin(decided)) : transaction;
    }

    /** Returns a time at or after which all later transactions are dated, once those dated up to the moment are decided. */
    Instant settleUpTo(Instant moment, Deadline deadline) throws InterruptedException {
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

    private synchronized Instant begin(CompletableFuture<?> decided) {
        var change = new Change(now(), decided);
        undecided.add(change);
        var _ = decided.whenComplete((_, _) -> undecided.remove(change));
        return change.date;
    }

    private synchronized Instant now() {
        return Instant.ofEpochMilli(clock.millis());
    }
}
