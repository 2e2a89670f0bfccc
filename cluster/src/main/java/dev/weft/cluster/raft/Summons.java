package dev.weft.cluster.raft;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.Jury.Juror;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** On the only gateway, has each {@link Witness} of the {@link Jury} testify. Callers that come together share a round. */
final class Summons {
    private final ReplicaSupervisor supervisor;
    private final Supplier<Snapshot> latest;
    private final Rpc workers;
    private final Executor threads;
    private final SharedBarrier barrier = new SharedBarrier();
    private final CallLimit limit = new CallLimit();
    private final Whereabouts whereabouts;

    Summons(
            ReplicaSupervisor supervisor,
            Supplier<Snapshot> latest,
            Rpc workers,
            Whereabouts whereabouts,
            Executor threads) {
        this.whereabouts = whereabouts;
        this.supervisor = supervisor;
        this.latest = latest;
        this.workers = workers;
        this.threads = threads;
    }

    /**
     * Returns the latest snapshot, once most of the jury remember it, and have seen nothing that this gateway lacks.
     *
     * @throws ClusterException if they do not say so in time
     */
    Snapshot witnessed(Deadline deadline) throws InterruptedException {
        Snapshot snapshot = latest.get();
        if (!Jury.in(snapshot).equals(Jury.NONE) && supervisor.replica().isOnlyVoter()) {
            try {
                barrier.pass(_ -> hear(), deadline);
            } catch (ClusterException e) {
                throw supervisor.replica().holdUp().failure().orElse(e);
            }
        }
        return snapshot;
    }

    /** Whether the catalog could go on now, if that were its jury. */
    boolean isAnsweredBy(Jury jury) {
        return jury.isSatisfiedBy(answersOf(jury));
    }

    /** A round takes its full time, since one that a caller's deadline cut short would blame jurors who are well. */
    private Map<Juror, Boolean> hear() {
        Replica replica = supervisor.replica();
        Jury jury = Jury.in(latest.get());
        Map<Juror, Boolean> answers = answersOf(jury);
        if (!jury.isSatisfiedBy(answers)) {
            if (!Thread.currentThread().isInterrupted()) {
                replica.holdUp()
                        .bySilenceOfJurors(
                                Sets.difference(jury.all(), answers.keySet()),
                                Maps.filterValues(answers, vouches -> !vouches).keySet());
            }
            throw new ClusterException("The witnesses have not answered");
        }
        replica.holdUp().end();
        return answers;
    }

    private Map<Juror, Boolean> answersOf(Jury jury) {
        return ImmutableMap.copyOf(FanOut.gather(
                jury.all(),
                this::summon,
                some -> jury.isSatisfiedBy(ImmutableMap.copyOf(some)),
                Leadership.TIMEOUT,
                threads));
    }

    private Map.Entry<Juror, Boolean> summon(Juror juror) {
        Address address = whereabouts.locate(juror).address();
        String voucher =
                limit.call(address, () -> workers.call(Peer.at(address), Witness.SUMMON, null, Leadership.TIMEOUT));
        return Map.entry(juror, voucher.equals(juror.id()));
    }
}
