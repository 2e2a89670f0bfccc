package dev.weft.faults.record;

/** What the checker needs to know about a kind of fault. */
public enum Effect {
    /** The nodes are dead, and come back with all that they had synced. */
    DOWN,
    /** The nodes are dead, and come back without some of what they had synced. */
    ERASED,
    /** The nodes are frozen. */
    PAUSED,
    /** No call between these nodes and the rest gets an answer. */
    CUT_OFF,
    /** The nodes run, but some of their files are corrupt or unreadable. */
    CORRUPTED,
    /** The nodes run, but badly or only now and then. */
    DEGRADED,
    /** The nodes' clocks are wrong, and so are the times that they put on commits. */
    WRONG_TIME,
    /** The catalog is later recovered from a gateway that missed this time, so what clients heard in it binds nobody. */
    FORGOTTEN;

    public boolean silences() {
        return this == DOWN || this == ERASED || this == PAUSED || this == CUT_OFF;
    }

    public boolean destroysCopies() {
        return this == ERASED || this == CORRUPTED;
    }
}
