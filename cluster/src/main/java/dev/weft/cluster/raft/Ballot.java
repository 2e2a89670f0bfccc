package dev.weft.cluster.raft;

import com.google.common.collect.Maps;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.Panel.Seat;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** One election in which this gateway stands. Ratis is shown no vote until the votes make a {@link Quorum}. */
final class Ballot {
    /** A vote counts only if it arrives this soon after its election began. See {@link Rejoiner}. */
    static final Duration WINDOW = Duration.ofMillis(1500);

    private final Replica replica;
    private final ReplicaLog log;
    private final long term;
    private final Deadline end = Deadline.after(WINDOW);
    private final BooleanSupplier answersCount;
    private final Quorum quorum;
    private final Poll poll;
    private final Set<Address> forkedGateways = ConcurrentHashMap.newKeySet();
    private final Map<Seat, Witnessed> heard = new ConcurrentHashMap<>();

    Ballot(Replica replica, long term) {
        this.replica = replica;
        this.log = replica.log();
        this.term = term;
        this.answersCount = replica.quorumCaller().watchAnswers();
        this.quorum = replica.quorum(term);
        this.poll = new Poll(
                quorum,
                replica.address(),
                this::isElectedBy,
                Duration.ZERO,
                replica.witnesses().threads());
    }

    long term() {
        return term;
    }

    Duration remaining() {
        return end.remaining();
    }

    private boolean isElectedBy(Seat seat) {
        Witnessed before = replica.witnesses().promise(seat, term);
        heard.put(seat, before);
        return before.elects(term, log);
    }

    /**
     * Returns once a vote may be shown to Ratis.
     *
     * @param last where the voter's log ends
     * @throws IOException if it may not
     */
    void count(Address voter, EntryId last) throws IOException {
        boolean counts = log.covers(last);
        if (log.forksFrom(last)) {
            forkedGateways.add(voter);
        }
        poll.supportedBy(voter, counts);
        try {
            if (!poll.await(end)) {
                lose();
                throw new IOException("The votes make no quorum");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        if (!counts || end.passed() || !answersCount.getAsBoolean()) {
            throw new IOException("The vote came too late, or is for another history");
        }
    }

    /** The voter has answered, or never will. */
    void endedWith(Address voter) {
        poll.endedWith(voter);
    }

    private void lose() {
        if (log.lastEntry().term() >= term) {
            // Another has won meanwhile, and has changed the log that was compared.
            return;
        }
        OptionalLong kept = quorum.disownedAfter(log, log.lastKnownCommit(term), forkedGateways, Map.copyOf(heard));
        Set<Seat> knowingMore = Maps.filterValues(Map.copyOf(heard), witnessed -> !log.covers(witnessed.last()))
                .keySet();
        if (kept.isPresent()) {
            replica.stopAsForgetful(kept.getAsLong());
        } else if (!knowingMore.isEmpty()) {
            replica.holdUp().byKnowledgeOf(knowingMore);
        } else if (!forkedGateways.isEmpty()) {
            replica.holdUp().byForkWith(forkedGateways);
        } else {
            poll.silentWitnesses().ifPresent(replica.holdUp()::bySilenceOf);
        }
    }
}
