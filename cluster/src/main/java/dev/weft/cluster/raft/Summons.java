package dev.weft.cluster.raft;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import java.util.List;
import java.util.Set;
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

    Summons(ReplicaSupervisor supervisor, Supplier<Snapshot> latest, Rpc workers, Executor threads) {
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
            barrier.pass(this::hear, deadline);
        }
        return snapshot;
    }

    private List<Address> hear(Deadline deadline) {
        Replica replica = supervisor.replica();
        Jury jury = Jury.in(latest.get());
        List<Address> heard = FanOut.gather(
                jury.all(), this::summon, jury::isSatisfiedBy, deadline.remainingUpTo(Leadership.TIMEOUT), threads);
        if (!jury.isSatisfiedBy(heard)) {
            if (!Thread.currentThread().isInterrupted()) {
                replica.holdUp().bySilenceOfJurors(Sets.difference(jury.all(), Set.copyOf(heard)));
            }
            throw replica.failure("The witnesses have not answered");
        }
        replica.holdUp().end();
        return heard;
    }

    private Address summon(Address juror) {
        return limit.call(juror, () -> {
            workers.call(Peer.at(juror), Witness.SUMMON, null, Leadership.TIMEOUT);
            return juror;
        });
    }
}
