package dev.weft.cluster.raft.rejoin;

import java.util.List;

/** Whether this process has started together with most of the gateways, and has not answered since. All may be on old disks. */
public final class ColdStart {
    private volatile boolean together;
    private volatile boolean over;

    /** @param all what this gateway, which comes first, and the others say when it rejoins */
    public void rejoinedAmong(List<ReplicaStatus> all) {
        if (all.stream().filter(one -> !one.caughtUp() || one.unvouched()).count()
                > all.getFirst().voters().size() / 2) {
            together = true;
        }
    }

    public void end() {
        over = true;
    }

    public boolean isUnderWay() {
        return together && !over;
    }
}
