package dev.weft.cluster.raft;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.jury.Hearing;
import dev.weft.cluster.raft.jury.Timeline;
import dev.weft.cluster.raft.jury.Timeline.Doubt;
import dev.weft.cluster.raft.replica.DatedChanges;
import dev.weft.cluster.raft.replica.Replica;
import java.util.List;
import java.util.Optional;

/**
 * One leader's term, and what the leader owes to the {@link Timeline} in it. If the gateways have started with nobody to
 * vouch for their disks, it hears each {@code Onlooker} before it answers. It commits its mark before any other change, and
 * forgets old marks only once it has heard every worker.
 */
final class Reign {
    private final Replica replica;
    private final long term;
    private final DatedChanges dates;
    private final Transaction mark;
    private final Transaction forgetting;
    private final Hearing hearing;
    private volatile boolean heldUp;
    private volatile boolean marked;
    private volatile boolean tidied;
    private volatile Objection objection;

    private record Objection(Doubt doubt, Transaction transaction) {}

    /** @param inherited all that earlier leaders have committed */
    Reign(Replica replica, long term, Snapshot inherited, Hearing.Need need, DatedChanges dates) {
        this.dates = dates;
        this.replica = replica;
        this.term = term;
        this.mark = Timeline.beginReign(inherited);
        this.forgetting = Timeline.forgetOldMarks(inherited);
        this.tidied = forgetting.writesNothing();
        this.hearing = new Hearing(inherited, need);
    }

    boolean isOf(Replica leader, long leaderTerm) {
        return replica == leader && term == leaderTerm;
    }

    Hearing hearing() {
        return hearing;
    }

    /** Stops answering at once, and commits the doubt, so that it binds every later leader too. */
    void object(Doubt doubt, Snapshot latest, Deadline deadline) throws InterruptedException {
        synchronized (this) {
            if (objection == null) {
                objection = new Objection(doubt, Timeline.raise(latest, doubt));
            }
        }
        commit(objection.transaction, deadline);
    }

    /** @throws GatewayNotAnswering if nothing may be read or changed */
    void checkAnswers() {
        if (objection != null) {
            throw new GatewayNotAnswering(objection.doubt.reason());
        }
        if (hearing.waitsForAll()) {
            throw new GatewayNotAnswering("it has not yet heard from its workers");
        }
        List<Member> awaited = hearing.awaited();
        if (!awaited.isEmpty()) {
            heldUp = true;
            replica.holdUp().bySilenceAtStartOf(awaited);
            throw replica.failure("The workers have not answered");
        }
        if (heldUp) {
            heldUp = false;
            replica.holdUp().end();
        }
    }

    /** As {@code Proposer.submit}. */
    Optional<TransactionOutcome> submit(String id, byte[] transaction, Deadline deadline) throws InterruptedException {
        checkAnswers();
        if (!marked) {
            commit(mark, deadline);
            marked = true;
        }
        if (!tidied && hearing.hasHeardAll()) {
            // If this fails, or has grown too old to judge, a later leader does it.
            tidied = true;
            replica.proposer().submit(forgetting.requestId(), forgetting.encode(), dates, deadline);
        }
        return replica.proposer().submit(id, transaction, dates, deadline);
    }

    private void commit(Transaction own, Deadline deadline) throws InterruptedException {
        if (replica.proposer()
                .submit(own.requestId(), own.encode(), dates, deadline)
                .isEmpty()) {
            throw new ClusterException("This gateway's term is over");
        }
    }
}
