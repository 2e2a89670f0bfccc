package dev.weft.cluster.raft.replica;

import com.google.common.collect.Maps;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.folder.ReplicaLog;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.panel.Poll;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** One election in which this gateway stands. Ratis is shown no vote until the votes make a {@link Quorum}. */
final class Ballot {
    /** A vote counts only if it arrives this soon after its election began. See {@link Rejoiner}. */
    static final Duration WINDOW = Duration.ofMillis(1500);

    /** Later than a witness counts as silent, and sooner than Ratis gives up an election and interrupts its threads. */
    private static final Duration STUCK_AFTER = PanelCaller.PATIENCE.plusMillis(100);

    /** Time for a few elections of others, and well within what a {@link HoldUp} lasts. */
    private static final Duration YIELD_FOR = Duration.ofSeconds(6);

    private final Replica replica;
    private final ReplicaLog log;
    private final long term;
    private final long lot = ThreadLocalRandom.current().nextLong();
    private final Deadline end = Deadline.after(WINDOW);
    private final Deadline yieldsUntil = Deadline.after(YIELD_FOR);
    private final BooleanSupplier answersCount;
    private final Quorum quorum;
    private final Poll poll;
    private final Map<Address, EntryId> votes = new ConcurrentHashMap<>();
    private final Map<Seat, Witnessed> heard = new ConcurrentHashMap<>();
    private final Set<Witnessed> promises = ConcurrentHashMap.newKeySet();
    private final Set<Seat> knowingMore = ConcurrentHashMap.newKeySet();

    Ballot(Replica replica, long term) {
        this.replica = replica;
        this.log = replica.log();
        this.term = term;
        this.answersCount = replica.quorumCaller().watchAnswers();
        this.quorum = replica.quorum(term);
        this.poll = new Poll(
                quorum, replica.address(), this::wordOf, replica.witnesses().threads());
    }

    long term() {
        return term;
    }

    /** The term with which to give this election up, if a witness has promised a later one. */
    OptionalLong laterTerm() {
        return promises.stream()
                .mapToLong(witnessed -> witnessed.termAfter(term))
                .filter(promised -> promised > term)
                .max();
    }

    /** Whether the next election would fail as this one has. It would only raise the term, and keep another gateway from winning. */
    boolean wouldFailAgain() throws InterruptedIOException {
        try {
            return !yieldsUntil.passed() && poll.silentWitnesses().isPresent() && !Reach.isEnough(replica, quorum);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    Duration remaining() {
        return end.remaining();
    }

    /** The node at a vacant seat may object, but settles no fork, since it does not know all that the seat has witnessed. */
    private Word wordOf(Seat seat) {
        Answer before = replica.witnesses().promise(seat, term, lot);
        promises.add(before.witnessed());
        if (!before.vacant()) {
            heard.put(seat, before.witnessed());
        }
        if (before.knowsMore(log::covers)) {
            knowingMore.add(seat);
        }
        votes.forEach((voter, last) -> poll.supportedBy(voter, counts(last)));
        return before.wordOn(log, witnessed -> witnessed.elects(term, log));
    }

    /**
     * Returns once a vote may be shown to Ratis.
     *
     * @param last where the voter's log ends
     * @throws IOException if it may not
     */
    void count(Address voter, EntryId last) throws IOException {
        votes.put(voter, last);
        poll.supportedBy(voter, counts(last));
        try {
            if (!poll.await(Deadline.after(end.remainingUpTo(STUCK_AFTER)))) {
                findOutWhy();
                if (laterTerm().isPresent() || !poll.await(end)) {
                    throw new IOException("The votes make no quorum");
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        if (!counts(last) || end.passed() || !answersCount.getAsBoolean()) {
            throw new IOException("The vote came too late, or is for another history");
        }
    }

    private boolean counts(EntryId voterLast) {
        return quorum.counts(log, log.lastKnownCommit(term), voterLast, Map.copyOf(heard));
    }

    /** The voter has answered, or never will. */
    void endedWith(Address voter) {
        poll.endedWith(voter);
    }

    private void findOutWhy() {
        Set<Address> forkedGateways =
                Maps.filterValues(Map.copyOf(votes), log::forksFrom).keySet();
        OptionalLong kept = quorum.disownedAfter(log, log.lastKnownCommit(term), forkedGateways, Map.copyOf(heard));
        if (replica.term() != term || replica.leader().isPresent()) {
            // Another may have won, and changed the log that was compared.
            return;
        }
        if (kept.isPresent()) {
            replica.stopAsForgetful(kept.getAsLong());
        } else if (!knowingMore.isEmpty()) {
            replica.holdUp().byKnowledgeOf(knowingMore, poll.absentNodes());
        } else if (!forkedGateways.isEmpty()) {
            replica.holdUp().byForkWith(forkedGateways, poll.absentNodes());
        } else {
            poll.silentWitnesses().ifPresent(silent -> replica.holdUp().bySilenceOf(silent, poll.absentGateways()));
        }
    }
}
