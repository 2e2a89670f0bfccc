package dev.weft.cluster.raft;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.call.CallLimit;
import dev.weft.cluster.raft.jury.Hearing;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Poll;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.replica.Loyalty;
import dev.weft.cluster.raft.replica.Replica;
import dev.weft.cluster.rpc.Address;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Raft's read index: our last commit, once a {@link Quorum} has said, after we read it, that it knows no later term. Ratis
 * has its own, but skips the majority when nothing was committed since the last read, and so lets a replaced leader answer.
 */
final class ReadIndex {
    private final CallLimit limit = new CallLimit();

    /** A dead worker keeps its seat in a small panel, and must not hold up every read. */
    private final Set<Seat> silent = ConcurrentHashMap.newKeySet();

    /** @param hearing the most that any gateway of the confirming majority needs */
    record Lead(LogPosition readIndex, Hearing.Need hearing) {}

    /** @throws ClusterException if the replica does not lead, or no quorum confirms that */
    Lead confirm(Replica replica) throws InterruptedException {
        long term = replica.term();
        LogPosition lastCommit = replica.lastCommitAsLeaderOf(term)
                .orElseThrow(() -> new ClusterException("This gateway does not lead"));
        return new Round(replica, lastCommit).run();
    }

    private final class Round {
        private final Replica replica;
        private final long term;
        private final AtomicLong index;
        private final Set<Hearing.Need> needs = ConcurrentHashMap.newKeySet();

        Round(Replica replica, LogPosition lastCommit) {
            this.replica = replica;
            this.term = lastCommit.term();
            needs.add(replica.neededHearing());
            this.index = new AtomicLong(lastCommit.index());
        }

        Lead run() throws InterruptedException {
            Quorum quorum = replica.quorum(term);
            Executor threads = replica.witnesses().threads();

            Poll poll = new Poll(quorum, replica.address(), this::wordOf, threads);
            BooleanSupplier answersCount = replica.quorumCaller().watchAnswers();
            for (Address other : quorum.voters().all()) {
                if (!other.equals(replica.address())) {
                    threads.execute(() -> ask(other, poll));
                }
            }
            poll.askWitnesses(silent);
            if (!poll.await(Deadline.after(Leadership.TIMEOUT))) {
                poll.silentWitnesses().ifPresent(some -> replica.holdUp().bySilenceOf(some, poll.absentGateways()));
                throw replica.failure("No majority confirms that this gateway leads");
            }
            silent.retainAll(quorum.seats());
            silent.addAll(poll.saying(Word.SILENT));
            if (!answersCount.getAsBoolean() || !replica.leadsIn(term)) {
                throw new ClusterException("No majority confirms that this gateway leads");
            }
            if (index.get() <= replica.log().commitIndex()) {
                replica.holdUp().quorumWasMet();
            }
            Hearing.Need need = Collections.max(needs);
            return new Lead(
                    new LogPosition(term, index.get()),
                    need == Hearing.Need.FULL && poll.isWitnessed() ? Hearing.Need.BRIEF : need);
        }

        private void ask(Address other, Poll poll) {
            try {
                Loyalty loyalty =
                        limit.call(other, () -> Loyalty.ask(other, replica.quorumCaller(), Leadership.TIMEOUT));
                replica.heardAsLeader(term, loyalty.last());
                needs.add(loyalty.hearing());
                if (loyalty.upholds(term, replica.log())) {
                    index.accumulateAndGet(loyalty.mayHaveConfirmed(term), Math::max);
                    poll.supportedBy(other, true);
                }
            } catch (ClusterException _) {
                // The poll goes on without this gateway.
            } finally {
                poll.endedWith(other);
            }
        }

        private Word wordOf(Seat seat) {
            Answer answer = replica.witnesses().promise(seat, 0);
            silent.remove(seat);
            replica.heardAsLeader(term, answer);
            index.accumulateAndGet(answer.witnessed().vouchesUpTo(term, replica.log()), Math::max);
            return answer.wordOn(replica.log(), witnessed -> witnessed.upholds(term, replica.log()));
        }
    }
}
