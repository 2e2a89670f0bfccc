package dev.weft.sql.tables.audit;

import java.util.Optional;

/** Takes events for the audit log. No method throws, and the log bounds its own rate, so callers need not. */
public interface Audit {
    /** Records nothing. It is for a node that has no clients. */
    Audit NONE = _ -> {};

    /** Records an event without blocking. It reaches the disk within a fraction of a second. */
    void record(AuditEvent event);

    /** Has a line recorded for a statement if the process ends before the statement's {@linkplain #recordLast last} is on the disk. */
    default void recordIfCutShort(AuditEvent standIn) {}

    default void recordLast(AuditEvent event) {
        record(event);
    }

    /** Returns when all that was recorded before is on this gateway's disk, unless that disk is in trouble. */
    default void flush() {}

    /** @param user empty unless the client has signed in, or is trusted with the name that it gave */
    default void refused(Optional<String> user, String address, String reason) {
        record(AuditEvent.of(
                        user.isPresent() ? AuditStream.REFUSALS : AuditStream.STRANGERS, user.orElse(null), address)
                .withOutcome("refused", reason));
    }
}
