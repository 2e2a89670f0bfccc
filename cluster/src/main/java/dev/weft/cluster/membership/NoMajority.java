package dev.weft.cluster.membership;

import dev.weft.cluster.base.ClusterException;

/** Thrown when too few members answered a probe, so that this node may be on the small side of a partition. */
public final class NoMajority extends ClusterException {
    public NoMajority(int answered, int members) {
        super("Only %d of the cluster's %d nodes answered, which is not a majority".formatted(answered, members));
    }

    NoMajority(String message) {
        super(message);
    }
}
