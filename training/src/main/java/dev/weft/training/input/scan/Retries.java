package dev.weft.training.input.scan;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.NodeReport;
import dev.weft.training.input.SuspectFailure;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Repeats a statement's work that the cluster fails. A try during which a node came or went is explained by that, and does not count. */
public record Retries(Membership membership) {
    /** One fault can cost two, if the second begins before the node is known to be down. */
    private static final int UNEXPLAINED_TRIES_MAX = 3;

    private static final int TRIES_MAX = 20;

    public <T> T persistently(Supplier<T> work) {
        Set<String> before = processes();
        for (int tries = 1, unexplained = 0; ; tries++) {
            try {
                return work.get();
            } catch (ClusterException e) {
                Set<String> now = processes();
                unexplained = now.equals(before) ? unexplained + 1 : 0;
                before = now;
                if (unexplained >= unexplainedTriesMax(e)
                        || tries == TRIES_MAX
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }

    /** No fault is behind an exceeded limit, and each such try fills a node's memory. */
    private static int unexplainedTriesMax(ClusterException failure) {
        return failure instanceof SuspectFailure suspect && suspect.isOverALimit() ? 2 : UNEXPLAINED_TRIES_MAX;
    }

    private Set<String> processes() {
        return membership.alive().stream()
                .map(member -> member.id() + " "
                        + membership
                                .lastReport(member.id())
                                .map(NodeReport::bootId)
                                .orElse(""))
                .collect(Collectors.toSet());
    }
}
