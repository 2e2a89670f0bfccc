package dev.weft.store;

/**
 * Keeps a lease going, with no need to renew it, until it is closed, this process ends, or this node is silent for a
 * minute. A long job opens one lease after another, so that what it has superseded can be collected.
 */
public interface OpenLease extends AutoCloseable {
    Lease lease();

    /**
     * Ends the lease, and never blocks or fails. Those of its files that no catalog entry keeps alive are collected
     * within seconds.
     */
    @Override
    void close();
}
