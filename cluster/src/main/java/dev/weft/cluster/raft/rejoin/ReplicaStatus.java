package dev.weft.cluster.raft.rejoin;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * What a gateway says of itself to another.
 *
 * @param clusterId empty until its disk has belonged to a cluster
 * @param voters the gateways according to its log; while one is being replaced, the old and the new together
 * @param confirmed lies beyond the end of its log if that has been cut, or has gone back to before a {@code CatchUp}
 * @param goal of its latest {@code CatchUp}: a leader's term, and the index of that leader's last commit
 * @param fallback see {@code CatchUp.fallback}
 * @param doubted whether its log is known to be an old one, or is a fragment
 * @param cut see {@code CatchUp.isCut}
 * @param forced whether an operator has let it go on without proof
 * @param caughtUp whether it is known to remember everything that it has ever promised
 * @param unvouched see {@link VoterGate#isUnvouched}
 * @param panels those that count according to its log, as in a {@code Quorum}
 */
public record ReplicaStatus(
        Address address,
        String clusterId,
        Set<Address> voters,
        long term,
        LogPosition last,
        LogPosition confirmed,
        LogPosition goal,
        LogPosition fallback,
        boolean doubted,
        boolean cut,
        boolean forced,
        boolean caughtUp,
        boolean unvouched,
        boolean leader,
        List<Panel> panels) {
    public static final Endpoint<Stamp, Stamp> ASK = QuorumCaller.endpoint("raft.standing");

    public static ReplicaStatus ask(Address other, QuorumCaller quorumCaller, Duration timeout) {
        return Json.read(quorumCaller.call(other, ASK, new byte[0], timeout).array(), ReplicaStatus.class);
    }

    /** Whether its log ends in the midst of a {@code CatchUp}. */
    boolean partWay() {
        return !last.reaches(goal);
    }

    /**
     * Whether the gateway knows of a commit that a log with this end lacks. Of the goal only the index counts, since that
     * leader may have committed nothing of its own term, and not even that once a recovery has followed.
     */
    boolean knowsCommitBeyond(LogPosition end) {
        return !end.reaches(confirmed) || (end.index() < goal.index() && Lineage.startOf(end.term()) <= goal.term());
    }

    /**
     * Whether those of these gateways that are catching up should go back, for a recovery to go on from a whole catalog. It
     * would not if the stump of anyone's cut log were newer, since the newest log is chosen.
     */
    public static boolean shouldGoBack(List<ReplicaStatus> all) {
        return all.stream()
                .filter(ReplicaStatus::hasWholeCatalog)
                .anyMatch(whole -> all.stream().noneMatch(one -> one.cut && !whole.fallback.reaches(one.fallback)));
    }

    /** Whether the gateway has all of the catalog that it last had, if need be by going back to before a {@code CatchUp}. */
    private boolean hasWholeCatalog() {
        return !doubted && !cut && !last.equals(LogPosition.NONE);
    }

    /** Whether the gateway has visibly lost what it once held, or never held anything. */
    public boolean blank() {
        return doubted || (last.equals(LogPosition.NONE) && (term == 0 || !clusterId.isEmpty()));
    }
}
