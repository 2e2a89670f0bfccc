package dev.weft.cluster.raft;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CommitDater;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.ReadIndex.Lead;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.jury.Onlooker;
import dev.weft.cluster.raft.jury.Timeline;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.replica.DatedChanges;
import dev.weft.cluster.raft.replica.Replica;
import dev.weft.cluster.raft.replica.ReplicaSupervisor;
import dev.weft.cluster.rpc.Address;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Who leads, and whether the leader may answer: its {@link Reign}, and what each {@link Onlooker} tells it of the {@link Timeline}. */
public final class Leadership {
    /**
     * How long to wait for the leader. It is short enough for one call to the catalog to turn from a frozen leader to
     * its successor.
     */
    public static final Duration TIMEOUT = Duration.ofMillis(1500);

    private static final Logger log = Logger.get(Leadership.class);

    private final ReplicaSupervisor supervisor;
    private final Supplier<Snapshot> latest;
    private final DatedChanges dates;
    private final ReadIndex readIndex = new ReadIndex();
    private volatile @Nullable Reign reign;

    Leadership(ReplicaSupervisor supervisor, Supplier<Snapshot> latest, InstantSource clock) {
        this.dates = new DatedChanges(new CommitDater(clock, Clock.SYSTEM, latest));
        this.supervisor = supervisor;
        this.latest = latest;
    }

    Address requireLeader() {
        Optional<String> reason = supervisor.whyNotAnswering();
        if (reason.isPresent()) {
            throw new GatewayNotAnswering(reason.get());
        }
        checkUndoubted();
        return supervisor.leader().orElseThrow(() -> supervisor.replica().failure("The gateways have no leader"));
    }

    /** On the leader, how far a gateway must have applied the log to show every change that was confirmed before this call. */
    LogPosition readIndex() throws InterruptedException {
        Replica replica = supervisor.replica();
        Lead lead = readIndex.confirm(replica);
        reignOf(replica, lead).checkAnswers();
        return lead.readIndex();
    }

    /** On the leader, whether a change waits for witnesses although most of them answer a read, which needs no disk. */
    boolean awaitsWitnessesDisks() throws InterruptedException {
        return supervisor.replica().awaitsWitnesses(readIndex().term());
    }

    /** On the leader, does {@link RaftCatalog#settleUpTo}. */
    Instant settleUpTo(Instant moment) throws InterruptedException {
        Instant now = dates.settleUpTo(moment, Deadline.after(TIMEOUT.dividedBy(2)));
        // A leader that has been replaced does not know what its successor has dated.
        var _ = readIndex();
        return now;
    }

    /** On the leader, does {@link RaftCatalog#leaversWaitFor}. A follower counts only if it has synced the last commit. */
    Optional<String> leaversWaitFor(Set<Address> leavers, Set<Address> staying) throws InterruptedException {
        Replica replica = supervisor.replica();
        long committed = replica.applied().index();
        Quorum quorum = replica.quorum(readIndex().term());
        Set<Address> able = new HashSet<>(staying);
        able.removeAll(replica.absentFollowers());
        able.removeIf(node -> quorum.voters().all().contains(node)
                && !node.equals(replica.address())
                && replica.acknowledgedBy(node) < committed);
        return new LeaveRule(quorum, Jury.in(latest.get())).waitsFor(leavers, able);
    }

    /** @throws ClusterException if this gateway does not lead, or the catalog is in doubt */
    Reign reign() throws InterruptedException {
        Replica replica = supervisor.replica();
        Reign known = reign;
        if (known == null || !known.isOf(replica, replica.term()) || !replica.isLeader()) {
            return reignOf(replica, readIndex.confirm(replica));
        }
        checkUndoubted();
        return known;
    }

    /** Every read and change comes by here first, so the first call of a term sees just what the leader inherited. */
    private synchronized Reign reignOf(Replica replica, Lead lead) {
        checkUndoubted();
        long term = lead.readIndex().term();
        Reign current = reign;
        if (current == null || !current.isOf(replica, term)) {
            if (!replica.equals(supervisor.replica()) || replica.term() != term) {
                throw new ClusterException("This gateway does not lead");
            }
            current = new Reign(replica, term, latest.get(), lead.hearing(), dates);
            reign = current;
        }
        return current;
    }

    private void checkUndoubted() {
        Optional<Timeline.Doubt> doubt = Timeline.doubtIn(latest.get());
        if (doubt.isPresent()) {
            throw new GatewayNotAnswering(doubt.get().reason());
        }
    }

    /** On the leader, returns what the worker is to remember from now on, which includes all that it had seen. */
    Onlooker.Shown hear(Onlooker.Testimony testimony) throws InterruptedException {
        requireLeader();
        Replica replica = supervisor.replica();
        Reign current = reign();
        if (testimony.clusterId().isEmpty()) {
            current.hearing().foundEmpty(testimony.address());
            return Onlooker.Shown.NOTHING;
        }
        Snapshot snapshot = latest.get();
        if (!snapshot.get(RaftCatalog.CLUSTER_KEY, String.class).equals(Optional.of(testimony.clusterId()))) {
            throw new ClusterException("That node is no witness for this cluster");
        }
        if (testimony.contradicts(snapshot, replica.log())) {
            // The worker may be ahead of a leader that was replaced, or is slow to apply. Only a fresh read is proof.
            Lead lead = readIndex.confirm(replica);
            Deadline deadline = Deadline.after(TIMEOUT);
            replica.awaitApplied(lead.readIndex(), deadline);
            current = reignOf(replica, lead);
            snapshot = latest.get();
            if (testimony.contradicts(snapshot, replica.log())) {
                Timeline.Doubt doubt = new Timeline.Doubt(testimony.node(), testimony.newestRevision());
                log.error("The gateways stop answering, because %s", doubt.reason());
                current.object(doubt, snapshot, deadline);
                throw new GatewayNotAnswering(doubt.reason());
            }
        }
        current.hearing().heard(testimony.node());
        if (Member.in(snapshot, testimony.node()).isEmpty()) {
            // A start that ended before it joined has left only the cluster's id in this folder.
            current.hearing().foundEmpty(testimony.address());
        }
        return new Onlooker.Shown(
                Timeline.Sighting.of(snapshot),
                replica.log().entryAt(replica.applied().index()).orElse(EntryId.NONE));
    }
}
