package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.call.CallLimit;
import dev.weft.cluster.raft.call.Whereabouts;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.jury.Jury.Juror;
import dev.weft.cluster.raft.jury.JuryRound;
import dev.weft.cluster.raft.jury.Onlooker;
import dev.weft.cluster.raft.jury.Onlooker.Oath;
import dev.weft.cluster.raft.replica.Replica;
import dev.weft.cluster.raft.replica.ReplicaSupervisor;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** On the only gateway, has each {@link Onlooker} of the {@link Jury} testify. Callers that come together share a round. */
final class Summons {
    private final ReplicaSupervisor supervisor;
    private final Supplier<Snapshot> latest;
    private final Rpc workers;
    private final Executor threads;
    private final SharedBarrier barrier = new SharedBarrier();
    private final CallLimit limit = new CallLimit();
    private final Whereabouts whereabouts;
    private volatile JuryRound lastRound = new JuryRound(Jury.NONE, Map.of());
    private volatile Deadline slowUntil = Deadline.after(Duration.ZERO);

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
                awaitSaved(snapshot.revision());
            } catch (ClusterException e) {
                throw supervisor.replica().holdUp().failure().orElse(e);
            }
        }
        return snapshot;
    }

    private void awaitSaved(long revision) throws InterruptedException {
        Deadline patience = Deadline.after(CatalogRetries.SLOW_DISK_PATIENCE);
        while (!lastRound.covers(revision)) {
            if (patience.passed()) {
                throw new GatewayNotAnswering("the disks of the workers at %s, which witness for it, are slow"
                        .formatted(Address.names(
                                lastRound.awaitedFor(revision).stream().map(Juror::address))));
            }
            slowUntil = Deadline.after(CatalogRetries.PATIENCE);
            barrier.pass(_ -> hear(), patience);
        }
    }

    boolean awaitsSlowDisks() {
        return !slowUntil.passed();
    }

    /** Whether the catalog could go on now, if that were its jury. */
    boolean isAnsweredBy(Jury jury) {
        return ask(jury, 0).isAnswered();
    }

    /** Those of these workers that have just saved what they were shown, or are still within their time for that. */
    Set<Juror> vouchingAmong(Collection<Juror> some) {
        return FanOut.ask(some, Function.identity(), juror -> summon(juror).getValue(), threads).entrySet().stream()
                .filter(oath -> oath.getValue().voucher().equals(oath.getKey().id()))
                .map(Map.Entry::getKey)
                .collect(toUnmodifiableSet());
    }

    /** A round takes its full time, since one that a caller's deadline cut short would blame jurors who are well. */
    private JuryRound hear() {
        Replica replica = supervisor.replica();
        Snapshot snapshot = latest.get();
        JuryRound round = ask(Jury.in(snapshot), snapshot.revision());
        if (!round.isAnswered()) {
            if (!Thread.currentThread().isInterrupted()) {
                Map<Juror, Boolean> answers = round.answersFor(0);
                replica.holdUp()
                        .bySilenceOfJurors(
                                round.awaitedFor(0),
                                Maps.filterValues(answers, vouches -> !vouches).keySet());
            }
            throw new ClusterException("The witnesses have not answered");
        }
        replica.holdUp().end();
        lastRound = round;
        return round;
    }

    private JuryRound ask(Jury jury, long revision) {
        return new JuryRound(
                jury,
                ImmutableMap.copyOf(FanOut.gather(
                        jury.all(),
                        this::summon,
                        some -> new JuryRound(jury, ImmutableMap.copyOf(some)).covers(revision),
                        Leadership.TIMEOUT,
                        threads)));
    }

    private Map.Entry<Juror, Oath> summon(Juror juror) {
        Address address = whereabouts.locate(juror).address();
        return Map.entry(
                juror,
                limit.call(address, () -> workers.call(Peer.at(address), Onlooker.SUMMON, null, Leadership.TIMEOUT)));
    }
}
