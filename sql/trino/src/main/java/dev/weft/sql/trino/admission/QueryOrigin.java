package dev.weft.sql.trino.admission;

import io.trino.Session;
import java.util.Optional;
import java.util.Set;

/** Tells the system's own queries, such as the scans that feed training, from clients' on any node. */
public final class QueryOrigin {
    private static final String SYSTEM = "weft";
    private static final String WITHIN_SHARE = "lookup";

    private QueryOrigin() {}

    public static Session.SessionBuilder ofSystem(Session session) {
        return Session.builder(session).setSource(SYSTEM);
    }

    /**
     * Makes a client's session safe to trust. A client may call itself anything but {@link #SYSTEM}, and cannot give
     * itself the tag of a lookup.
     */
    public static Session ofClient(Session session, boolean lookupWithinShare) {
        Session.SessionBuilder marked =
                Session.builder(session).setClientTags(lookupWithinShare ? Set.of(WITHIN_SHARE) : Set.of());
        return (isSystem(session) ? marked.setSource(SYSTEM + " (a client)") : marked).build();
    }

    static boolean isLookupWithinShare(Session session) {
        return session.getClientTags().contains(WITHIN_SHARE);
    }

    public static boolean isSystem(Session session) {
        return session.getSource().equals(Optional.of(SYSTEM));
    }
}
