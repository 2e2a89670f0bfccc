package dev.weft.sql.trino.admission;

import io.trino.Session;
import java.util.Optional;

/** Tells the system's own queries, such as the scans that feed training, from clients' on any node. */
public final class QueryOrigin {
    private static final String SYSTEM = "weft";

    private QueryOrigin() {}

    public static Session.SessionBuilder ofSystem(Session session) {
        return Session.builder(session).setSource(SYSTEM);
    }

    /** A client may call itself anything but that. */
    public static Session ofClient(Session session) {
        return isSystem(session)
                ? Session.builder(session).setSource(SYSTEM + " (a client)").build()
                : session;
    }

    public static boolean isSystem(Session session) {
        return session.getSource().equals(Optional.of(SYSTEM));
    }
}
