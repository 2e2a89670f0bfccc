package dev.weft.cluster.health;

/** The kinds of work that can be kept off a node. */
public enum Duty {
    /** Serving the copies that it holds. */
    READS,
    NEW_FILES,
    QUERIES,
    TRAINING,
    /** Leading the gateways. */
    LEADING
}
