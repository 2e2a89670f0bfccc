package dev.weft.store;

import dev.weft.cluster.base.ClusterException;

/** A failure of the store. The message is one line, fit to show to a user. */
public class StoreException extends ClusterException {
    public enum Reason {
        /** No copy can be read now, but a node that should have one has not answered. Trying again may work. */
        UNREACHABLE,
        /** Every node that should have a copy has answered that it has no good one. */
        LOST,
        /** Too few machines are up to take the copies asked for. */
        TOO_FEW_MACHINES,
        DISK_FULL,
        DISK_FAILED,
        /** The lease or the pin that protected some files has lapsed, so they may be gone and must not be committed. */
        LEASE_ENDED
    }

    private final Reason reason;

    public StoreException(Reason reason, String message) {
        this(reason, message, null);
    }

    public StoreException(Reason reason, String message, Throwable cause) {
        super(message, cause);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }

    public static boolean isForWantOfRoom(Exception failure) {
        return failure instanceof StoreException refusal && refusal.reason == Reason.DISK_FULL;
    }
}
