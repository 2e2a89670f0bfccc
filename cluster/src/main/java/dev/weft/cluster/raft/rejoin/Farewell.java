package dev.weft.cluster.raft.rejoin;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.rejoin.RejoinRule.Bound;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * All that a gateway has promised, which it tells just one other once it has stopped in order. That one keeps it in memory, and tells
 * only the gateway's next life. Among three gateways without witnesses no life takes part without asking it, so the word is still true.
 * See journal/serving-with-the-nodes-that-are-up.md.
 */
public record Farewell(long term, LogPosition last, Set<Address> voters, List<Panel> panels) {
    /** With witnesses, or among five, a later life could rejoin behind the back of the one that was told. */
    public static boolean canBeKept(Set<Address> voters, List<Panel> panels) {
        return voters.size() == 3
                && panels.stream().allMatch(panel -> panel.seats().isEmpty());
    }

    /** The result is empty if the cluster has changed since, or these two lack some of what was promised. */
    public Optional<Bound> boundFor(ReplicaStatus self, ReplicaStatus keeper) {
        LogPosition newest = self.last().max(keeper.last());
        boolean holds = canBeKept(voters, panels)
                && canBeKept(self.voters(), self.panels())
                && keeper.caughtUp()
                && keeper.voters().equals(voters)
                && keeper.panels().equals(panels)
                && keeper.clusterId().equals(self.clusterId())
                && Lineage.startOf(keeper.term()) == Lineage.startOf(term)
                && newest.reaches(last)
                && !self.knowsCommitBeyond(newest)
                && !keeper.knowsCommitBeyond(newest);
        return holds ? Optional.of(new Bound(Math.max(term, keeper.term()), newest, true)) : Optional.empty();
    }
}
