package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;

/** An update lost every race that it was allowed to run. */
public final class TooManyConflicts extends ClusterException {
    TooManyConflicts() {
        super("Too many others are changing the same object; nothing was changed, try again");
    }
}
