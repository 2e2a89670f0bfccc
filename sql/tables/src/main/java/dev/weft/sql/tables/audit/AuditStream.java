package dev.weft.sql.tables.audit;

/**
 * Each kind of event has files, a size and a rate of its own. So no flood of one kind can push out another: strangers
 * cannot erase what users did, and a user's queries cannot erase their changes.
 */
public enum AuditStream {
    SIGN_INS("sign_in", 32, 16),

    /** Refusals of clients who have not shown who they are. */
    STRANGERS("refusal", 16, 4),

    REFUSALS("refusal", 32, 16),

    /** Changes to users, roles and grants. */
    GRANTS("grant", 32, 64),

    /** Statements and transfers that may change something, or that copy a model or the database out. */
    CHANGES("change", 128, 64),

    QUERIES("query", 256, 256);

    final String event;
    final long keptBytes;
    final long bytesPerSecond;

    AuditStream(String event, int keptMegabytes, int kilobytesPerSecond) {
        this.event = event;
        this.keptBytes = (long) keptMegabytes << 20;
        this.bytesPerSecond = kilobytesPerSecond << 10;
    }
}
