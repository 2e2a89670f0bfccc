package dev.weft.cluster.membership;

import java.util.Optional;
import java.util.function.Supplier;

/** What a node that is up says that it cannot do. Like liveness, it is a hint for placing work. */
public enum NodeTrouble {
    DISK_FULL("its disk is full"),
    DISK_FAILING("its disk fails or does not answer"),
    QUERIES_STUCK("all its threads for queries are stuck");

    /** The parts of a node that watch themselves. Each has a report of its own in the node's heartbeats. */
    public enum Part {
        DISK("disk-trouble"),
        QUERIES("sql-trouble");

        private final String report;

        Part(String report) {
            this.report = report;
        }

        public void publish(Membership membership, Supplier<Optional<NodeTrouble>> trouble) {
            membership.publish(report, trouble);
        }

        /** What this part of a node last reported, if it is in trouble. Only gateways receive such reports. */
        public Optional<NodeTrouble> troubleOf(Membership membership, String node) {
            return membership.lastReport(node).flatMap(last -> last.report(report, NodeTrouble.class));
        }
    }

    private final String description;

    NodeTrouble(String description) {
        this.description = description;
    }

    /** What any part of a node last reported, if it is in trouble. Only gateways receive such reports. */
    public static Optional<NodeTrouble> of(Membership membership, String node) {
        return Part.QUERIES.troubleOf(membership, node).or(() -> Part.DISK.troubleOf(membership, node));
    }

    public String description() {
        return description;
    }
}
