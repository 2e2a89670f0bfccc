package dev.weft.cluster.membership;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;

/** Lets a test remove a gateway that runs, as an operator does with one that hangs and later wakes. */
public final class Removals {
    private Removals() {}

    public static Transaction of(Snapshot snapshot, String id) {
        return MembershipRules.remove(snapshot, id);
    }
}
