package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;

/** A transaction was not sent, and never can be. */
public final class TransactionTooLarge extends ClusterException {
    TransactionTooLarge(int bytes, int bytesMax) {
        super("A change to the catalog may take %d KB, and this takes %d KB".formatted(bytesMax >> 10, bytes >> 10));
    }
}
