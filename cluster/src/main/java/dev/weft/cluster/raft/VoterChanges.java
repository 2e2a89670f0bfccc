package dev.weft.cluster.raft;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.replica.ReplicaSupervisor;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Unreachable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** Passes the vote of a gateway that has been removed to the one that takes its place. */
final class VoterChanges {
    private static final Endpoint<Address, Void> ADMIT = new Endpoint<>("raft.admit", Address.class, Void.class);
    private static final Duration ADMIT_TIMEOUT = Duration.ofSeconds(30);

    private final Catalog catalog;
    private final ReplicaSupervisor supervisor;
    private final Address self;
    private final Rpc rpc;
    private final Executor threads;

    VoterChanges(Catalog catalog, ReplicaSupervisor supervisor, Address self, Rpc rpc, Executor threads) {
        this.catalog = catalog;
        this.supervisor = supervisor;
        this.self = self;
        this.rpc = rpc;
        this.threads = threads;
    }

    void serve() {
        rpc.handle(ADMIT, newcomer -> {
            admit(newcomer);
            return null;
        });
    }

    /** If the leader does not count this gateway as a voter, asks for the vote of a gateway that has been removed. */
    void claimVote(List<Address> gateways) {
        for (ReplicaStatus other : FanOut.gather(gateways, this::ask, _ -> false, Leadership.TIMEOUT, threads)) {
            if (other.leader() && !other.voters().contains(self)) {
                rpc.call(Peer.at(other.address()), ADMIT, self, ADMIT_TIMEOUT);
            }
        }
    }

    /**
     * On the leader, gives the vote of a removed gateway to a running member that has none. A gateway that was removed may start
     * again and join just while its own vote passes to a newcomer.
     */
    void restoreVotes() {
        if (!catalog.isLeader()) {
            return;
        }
        try {
            Snapshot latest = catalog.latest();
            Set<Address> voters = supervisor.replica().voters().current();
            if (voters.stream().anyMatch(voter -> MembershipRules.wasRemoved(latest, voter))) {
                for (Member member : Member.allIn(latest)) {
                    if (member.gateway() && !voters.contains(member.address()) && answers(member.address())) {
                        admit(member.address());
                    }
                }
            }
        } catch (ClusterException _) {
            // The lead or the voters have changed meanwhile, and the next call sees how.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void admit(Address newcomer) throws InterruptedException {
        Set<Address> voters = supervisor.replica().voters().current();
        Snapshot snapshot = catalog.snapshot();
        Set<Address> next = new HashSet<>(voters);
        if (next.add(newcomer)) {
            next.remove(voters.stream()
                    .filter(voter -> MembershipRules.wasRemoved(snapshot, voter))
                    .findAny()
                    .or(() -> voters.stream()
                            .filter(voter -> isGone(snapshot, voter))
                            .findAny())
                    .orElseThrow(() -> new ClusterException("The cluster's gateways are " + voters
                            + "; remove one of them to make room for " + newcomer)));
            supervisor.replica().proposer().setVoters(voters, next, Deadline.after(ADMIT_TIMEOUT));
        }
    }

    /**
     * Whether no gateway is left at a voter's address, as after a worker has taken it. One that has its vote and has still
     * to join is no member either, but it answers.
     */
    private boolean isGone(Snapshot snapshot, Address voter) {
        return Member.allIn(snapshot).stream()
                        .noneMatch(
                                member -> member.gateway() && member.address().equals(voter))
                && !answers(voter);
    }

    private boolean answers(Address gateway) {
        try {
            ask(gateway);
            return true;
        } catch (Unreachable _) {
            return false;
        }
    }

    private ReplicaStatus ask(Address gateway) {
        return ReplicaStatus.ask(gateway, supervisor.replica().quorumCaller(), Leadership.TIMEOUT);
    }
}
