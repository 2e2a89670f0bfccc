package dev.weft.cluster.catalog;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The cluster's one replicated record of what exists, usable on every node. Calls that need the gateways throw {@link
 * CatalogUnavailable} after about five seconds without a majority of them.
 */
public interface Catalog {
    /**
     * A linearizable snapshot: it holds every commit acknowledged, on any node, before the call. This is cheap on a
     * gateway. A worker fetches the whole catalog, so there prefer {@link #snapshot(String...)}.
     */
    default Snapshot snapshot() {
        return snapshot("");
    }

    /** A linearizable snapshot that covers at least these key prefixes. */
    Snapshot snapshot(String... prefixes);

    /**
     * Returns the snapshot that this node already has, without any call. It may be stale but never goes backwards while
     * the process lives. On a gateway it covers everything and holds the gateway's own acknowledged commits; on a
     * worker it covers the followed prefixes.
     */
    Snapshot latest();

    /**
     * Makes {@link #latest} cover a prefix from now on. Every worker is sent its changes, so follow only prefixes that
     * are small and seldom change.
     */
    void follow(String prefix);

    /**
     * Commits a transaction or reports a conflict. It is decided only once, however often it is sent.
     *
     * @throws CatalogUnavailable if the outcome is unknown; committing the same transaction again resolves it
     */
    TransactionOutcome commit(Transaction transaction);

    /**
     * Builds a transaction by applying the rule to a fresh snapshot, commits it at most once, and starts again after
     * each conflict. The rule refuses by throwing, or does nothing by writing nothing.
     *
     * @return the snapshot to which the rule was applied
     * @throws CatalogUnavailable nothing was changed, unless it is a {@link CatalogUnavailable.DuringCommit}
     * @throws TooManyConflicts nothing was changed
     */
    default Snapshot update(Function<Snapshot, Transaction> rule) {
        int attemptsMax = 200;
        for (int attempt = 1; attempt <= attemptsMax; attempt++) {
            Snapshot snapshot = snapshot();
            Transaction transaction = rule.apply(snapshot);
            if (transaction.writesNothing() || send(snapshot, transaction)) {
                return snapshot;
            }
            // Rivals that retry in step would conflict again.
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(Math.min(attempt, 50) * 1_000_000L));
        }
        throw new TooManyConflicts();
    }

    /** Tells whether a transaction was committed. The thread's {@link CommitWitness} sees it before and after. */
    private boolean send(Snapshot base, Transaction transaction) {
        if (!CommitWitness.CURRENT.isBound()) {
            return resolve(transaction).committed();
        }
        // One that is too large to send must fail before the witness takes it for sent.
        transaction.encode();
        CommitWitness witness = CommitWitness.CURRENT.get();
        boolean committed = resolve(witness.sending(base, transaction)).committed();
        witness.decided(committed);
        return committed;
    }

    /** Sends a transaction until its fate is known, for about half a minute, which covers a gateway's restart. */
    private TransactionOutcome resolve(Transaction transaction) {
        int sendsMax = 6;
        // One send lasts that long by itself, if it waits for a slow disk.
        Deadline lastSend = Deadline.after(Duration.ofSeconds(27));
        for (int sends = 1; ; sends++) {
            try {
                return commit(transaction);
            } catch (CatalogUnavailable e) {
                if (sends == sendsMax
                        || lastSend.passed()
                        || Thread.currentThread().isInterrupted()) {
                    throw new CatalogUnavailable.DuringCommit(e);
                }
            }
        }
    }

    /** The catalog's time of day, without any call. On a gateway that is the median of all gateways' clocks, and elsewhere the node's own. */
    default Instant now() {
        return Instant.now();
    }

    /**
     * Returns the leader's {@link #now}, once every change that was given a {@link CommitDate} up to the moment is decided.
     * So if the moment has passed, a snapshot that is taken after this call holds all that will ever be dated by then.
     */
    default Instant settleUpTo(Instant moment) {
        return now();
    }

    /**
     * Calls the listener with each newer {@link #latest} snapshot, skipping some under load. All listeners share a
     * thread, which is not the one that applies commits: they may call the catalog, but should hand long work to
     * another thread.
     */
    Registration onChange(Consumer<Snapshot> listener);

    /**
     * Whether this node leads the gateways. This is only a hint: two nodes may briefly think so, so a leader's
     * transactions need conditions that fence out the other.
     */
    boolean isLeader();

    /**
     * Whether this gateway has lacked a leader or its witnesses for so long that writes wait no more. Each waits on one of the engine's few
     * threads, so their waits would add up.
     */
    default boolean isInLongOutage() {
        return false;
    }

    /** On a gateway, what it knows to keep the catalog from answering. It continues a sentence after "because". */
    default Optional<String> whyUnavailable() {
        return Optional.empty();
    }

    /** On a gateway that takes part in the catalog, how many gateways have a vote. Elsewhere it is zero. */
    default int voterCount() {
        return 0;
    }

    /** On a gateway, what must happen before the catalog could go on without these nodes, if just those others stayed. */
    default Optional<String> leaversWaitFor(Set<Address> leavers, Set<Address> staying) {
        return Optional.empty();
    }

    /** Whether this gateway's answers have lately had to wait for its witnesses' disks. */
    default boolean awaitsSlowWitnesses() {
        return false;
    }

    /** Whether this gateway is part of the way through catching up, so that a recovery would go on from before that. */
    default boolean isCatchingUp() {
        return false;
    }

    /** On the leader, a number that changes whenever another gateway's copy has grown, whatever else is heard of it. */
    default long progressOf(Address gateway) {
        return 0;
    }
}
