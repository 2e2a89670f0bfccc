package dev.weft.cluster.membership;

/** Whether a node's SQL engine is up. A member is alive, and may even lead, some seconds before it is. */
public final class SqlReadiness {
    private static final String REPORT = "sql";

    private SqlReadiness() {}

    /** Tells the gateways that this node is starting an engine. */
    public static void expect(Membership membership) {
        membership.publish(REPORT, () -> false);
    }

    /** Tells the gateways that this node's engine is up. */
    public static void announce(Membership membership) {
        membership.publish(REPORT, () -> true);
    }

    public static boolean isAnnouncedIn(NodeReport report) {
        return "true".equals(report.reports().get(REPORT));
    }

    static boolean isExpectedIn(NodeReport report) {
        return "false".equals(report.reports().get(REPORT));
    }

    /** Only gateways can tell. */
    public static boolean isReady(Membership membership, String nodeId) {
        return membership.lastReport(nodeId).filter(SqlReadiness::isAnnouncedIn).isPresent();
    }
}
