package dev.weft.cluster.raft.replica;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * For one term in which this gateway leads, keeps the followers' acknowledgements from Ratis until they make a {@link
 * Quorum}. So what Ratis commits is confirmed, and nothing above it has to wait for witnesses.
 */
final class CommitGate {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration WATCH_PERIOD = Duration.ofMillis(50);
    private static final Duration FLUSH_POLL_MIN = Duration.ofNanos(50_000);

    /** A commit that waits so long for witnesses that are silent is held up, and not merely slow. */
    private static final Duration HELD_UP_AFTER = Duration.ofSeconds(2);

    private final Replica replica;
    private final long term;
    private final LongConsumer onConfirmed;
    private final Map<Address, Long> synced = new HashMap<>();
    private final Map<Seat, Answer> heard = new HashMap<>();

    /** The witnesses that are being called, each with the moment from which it counts as silent. */
    private final Map<Seat, Deadline> calls = new HashMap<>();

    private final Set<Seat> failing = new HashSet<>();
    private volatile long confirmed = -1;

    /** The entry that waits for more than a majority of the gateways, if one does. */
    private @Nullable Pending pending;

    private boolean watched;

    private record Pending(long index, Deadline heldUpFrom) {}

    /** @param onConfirmed is told, without any lock, how far Ratis may now commit */
    CommitGate(Replica replica, long term, LongConsumer onConfirmed) {
        this.replica = replica;
        this.term = term;
        this.onConfirmed = onConfirmed;
        // Ratis commits nothing that the leader has not flushed.
        synced.put(replica.address(), Long.MAX_VALUE);
    }

    long term() {
        return term;
    }

    /** @param index how far the follower has synced this leader's log */
    void acknowledged(Address follower, long index) {
        update(() -> synced.put(follower, index));
    }

    /** The follower has lost entries, or is a voter again and is sent the log from its start. */
    synchronized void forget(Address follower) {
        synced.remove(follower);
    }

    synchronized long acknowledgedBy(Address follower) {
        return synced.getOrDefault(follower, -1L);
    }

    /** Whether an entry that the gateways have synced waits for witnesses that have been shown it. */
    synchronized boolean awaitsWitnesses() {
        return pending != null && !failing.containsAll(calls.keySet());
    }

    private void update(Runnable change) {
        synchronized (this) {
            change.run();
            if (!replica.leadsIn(term)) {
                return;
            }
            advance();
        }
        onConfirmed.accept(Math.max(confirmed, replica.log().commitIndex()));
    }

    private void advance() {
        Quorum quorum = replica.quorum(term);
        heard.keySet().retainAll(quorum.seats());
        failing.retainAll(quorum.seats());
        confirmed = Math.max(confirmed, quorum.confirmable(term, replica.log(), synced, heard, silent()));
        long reached = quorum.reachedByMajority(synced);
        if (reached <= confirmed) {
            pending = null;
        } else if (pending == null || pending.index <= confirmed) {
            pending = new Pending(reached, Deadline.after(HELD_UP_AFTER));
        }
        if (!quorum.seats().isEmpty()) {
            // An entry of an earlier term is committed only by one of this term that follows it.
            replica.log()
                    .entryAt(reached)
                    .filter(entry -> entry.term() == term)
                    .ifPresent(entry -> callWitnesses(quorum, entry));
        }
        if (pending != null && !watched) {
            watched = true;
            replica.witnesses().threads().execute(this::watch);
        }
    }

    private Set<Seat> silent() {
        return Set.copyOf(
                Sets.union(failing, Maps.filterValues(calls, Deadline::passed).keySet()));
    }

    /** Looks again as time passes, for as long as entries keep waiting. */
    private void watch() {
        try {
            while (staysWatched() && replica.leadsIn(term)) {
                LockSupport.parkNanos(WATCH_PERIOD.toNanos());
                update(() -> {});
            }
        } catch (ClusterException _) {
            // The replica has stopped.
        }
    }

    private synchronized boolean staysWatched() {
        watched = pending != null;
        return watched;
    }

    private void callWitnesses(Quorum quorum, EntryId entry) {
        Set<Seat> knowingMore = new HashSet<>();
        for (Seat seat : quorum.seats()) {
            Answer known = heard.getOrDefault(seat, Answer.NONE);
            boolean upholds = known.upholds(term, replica.log());
            if (!upholds) {
                knowingMore.add(seat);
            }
            if (upholds && !calls.containsKey(seat) && known.vouchesUpTo(term, replica.log()) < entry.index()) {
                calls.put(seat, Deadline.after(PanelCaller.PATIENCE));
                replica.witnesses()
                        .threads()
                        .execute(() -> show(seat, known.witnessed().last(), entry));
            }
        }
        if (pending != null && pending.heldUpFrom.passed()) {
            Set<Address> behind =
                    Sets.filter(quorum.voters().all(), one -> synced.getOrDefault(one, -1L) < entry.index());
            Set<Seat> vacant = Maps.filterValues(heard, Answer::vacant).keySet();
            Set<Seat> awaited = quorum.awaited(
                    Sets.union(failing, vacant),
                    seat -> !vacant.contains(seat)
                            && heard.getOrDefault(seat, Answer.NONE).vouchesUpTo(term, replica.log()) >= entry.index());
            if (!knowingMore.isEmpty()) {
                replica.holdUp().byKnowledgeOf(knowingMore, behind);
            } else if (!awaited.isEmpty()) {
                replica.holdUp().bySilenceOf(awaited, behind);
            }
        }
    }

    private void show(Seat seat, EntryId replaced, EntryId entry) {
        try {
            Optional<Answer> answer = ask(seat, replaced, entry);
            answer.ifPresent(said -> replica.heardAsLeader(term, said));
            // A node of another cluster answers, but never takes an entry.
            boolean fails = answer.map(
                            said -> said.vacant() && said.witnessed().last().term() < term)
                    .orElse(true);
            if (fails) {
                update(() -> failing.add(seat));
                LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            }
            update(() -> {
                answer.ifPresent(said -> heard.put(seat, said));
                if (!fails) {
                    failing.remove(seat);
                }
                calls.remove(seat);
            });
        } catch (ClusterException _) {
            // The replica has stopped.
        }
    }

    private Optional<Answer> ask(Seat seat, EntryId replaced, EntryId entry) {
        // A witness that knew of an entry which only a minority has synced would stand in the way of a sound majority.
        long pause = FLUSH_POLL_MIN.toNanos();
        while (replica.log().flushIndex() < entry.index() && replica.leadsIn(term)) {
            LockSupport.parkNanos(pause);
            pause = Math.min(pause * 5 / 4, RETRY_PAUSE.toNanos());
        }
        try {
            return replica.leadsIn(term)
                    ? Optional.of(replica.witnesses().record(seat, replaced, entry))
                    : Optional.empty();
        } catch (ClusterException _) {
            return Optional.empty();
        }
    }
}
