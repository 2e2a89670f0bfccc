package dev.weft.cluster.membership;

/** Whether a node's SQL engine is up. A member is alive, and may even lead, some seconds before it is. */
public final class SqlReadiness {
    private static final String REPORT = "sql";

    private SqlReadiness() {}

    /** Tells the gateways that this node's engine is up. */
    public static void announce(Membership membership) {
        membership.publish(REPORT, () -> true);
    }

    public static boolean isAnnouncedIn(NodeReport report) {
        return report.reports().containsKey(REPORT);
    }

    /** Only gateways can tell. */
    public static boolean isReady(Membership membership, String nodeId) {
        return membership.lastReport(nodeId).filter(SqlReadiness::isAnnouncedIn).isPresent();
    }
}
