package dev.weft.cluster.raft;

import com.google.common.base.Suppliers;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.replica.Reach;
import dev.weft.cluster.raft.replica.Replica;
import dev.weft.cluster.raft.replica.ReplicaSupervisor;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells witnesses that are slow from absent ones while no leader can. An election and its first commit take up to three of their syncs. */
final class SlowElection {
    private static final Duration FRESH_FOR = Duration.ofSeconds(1);

    private final ReplicaSupervisor supervisor;
    private final Supplier<List<Seat>> slow = Suppliers.memoizeWithExpiration(this::look, FRESH_FOR);

    SlowElection(ReplicaSupervisor supervisor) {
        this.supervisor = supervisor;
    }

    /** There is one if a quorum is within reach, and some of it is slow. It continues a sentence after "because". */
    Optional<String> reason() {
        return Optional.of(slow.get())
                .filter(seats -> !seats.isEmpty())
                .map(seats -> "the disks of the workers at %s, which witness the commits, are slow"
                        .formatted(Address.names(seats.stream().map(Seat::address))));
    }

    private List<Seat> look() {
        try {
            Replica replica = supervisor.replica();
            long term = replica.term();
            boolean isOver =
                    supervisor.leader().isPresent() && replica.applied().term() == term;
            if (isOver || supervisor.whyNotAnswering().isPresent()) {
                return List.of();
            }
            Quorum quorum = replica.quorum(term);
            List<Seat> seats = replica.witnesses().slowAmong(quorum.seats());
            return !seats.isEmpty() && Reach.isEnough(replica, quorum) ? seats : List.of();
        } catch (ClusterException _) {
            return List.of();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return List.of();
        }
    }
}
