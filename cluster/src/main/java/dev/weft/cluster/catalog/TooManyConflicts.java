package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;

/** Thrown when an update has met a conflict on every one of its attempts. */
public final class TooManyConflicts extends ClusterException {
    TooManyConflicts() {
        super("Too many others are changing the same object; nothing was changed, try again");
    }
}
