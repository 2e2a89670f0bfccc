package dev.weft.cluster;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.membership.Member;

/** What a node must meet once it can read the catalog, and before it takes any member's place. */
public interface JoinCondition {
    /** Throws to end the node's start. It is called again if the catalog was out of reach, and after a recovery. */
    void require(Catalog catalog, Member self);
}
