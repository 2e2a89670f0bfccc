package dev.weft.cluster;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.SqlReadiness;
import dev.weft.cluster.raft.RaftCatalog;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.List;

/**
 * Passes the lead, and with it the jobs' drivers, from a gateway that is in trouble to one that is not. Raft would keep
 * a leader for as long as it sends heartbeats. If every gateway is in trouble, the leader stays. A gateway that
 * has been drained passes the lead on too. It may still stand, since its log may be the only one that can win.
 */
final class LeaderHandover implements AutoCloseable {
    private static final Logger LOG = Logger.get(LeaderHandover.class);
    private static final Duration PERIOD = Duration.ofMillis(500);

    /** Commits wait while a handover is tried, so one that fails is not repeated at once. */
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(10);

    /** Gateways that start together get their engines up within moments of each other, which is worth no handover. */
    private static final Duration SQL_PATIENCE = Duration.ofSeconds(3);

    private final RaftCatalog catalog;
    private final Membership membership;
    private final Succession succession;
    private final BackgroundLoop loop;
    private Deadline nextTry = Deadline.after(Duration.ZERO);
    private int tries;
    private Deadline sqlDue = Deadline.after(SQL_PATIENCE);

    LeaderHandover(RaftCatalog catalog, Membership membership, Succession succession) {
        this.catalog = catalog;
        this.membership = membership;
        this.succession = succession;
        loop = BackgroundLoop.start("leader-handover", () -> PERIOD, () -> {
            handOverIfNeeded();
            handOverIfWithoutSql();
        });
    }

    private boolean canLead(Member gateway) {
        return membership.isFitFor(Duty.LEADING, gateway.id());
    }

    private void handOverIfNeeded() {
        if (catalog.leadsThoughRemoved()) {
            // No node sends it heartbeats, so it cannot tell which of the others are alive.
            handOver(membership.members(), "it has been drained");
            return;
        }
        Verdict own = membership.verdict(membership.self().id());
        List<Member> successors = catalog.isLeader() && !own.isFitFor(Duty.LEADING)
                ? membership.alive().stream()
                        .filter(member -> member.gateway() && canLead(member))
                        .toList()
                : List.of();
        boolean urgent = !own.without(Ailment.AWAY).isFitFor(Duty.LEADING);
        if (successors.isEmpty()) {
            succession.callOff();
        } else if (urgent || succession.prepare()) {
            handOver(successors, own.reason().orElseThrow());
        }
    }

    private void handOver(List<Member> candidates, String reason) {
        List<Member> successors = candidates.stream().filter(Member::gateway).toList();
        if (successors.isEmpty() || !nextTry.passed()) {
            return;
        }
        Member successor = successors.get(tries++ % successors.size());
        nextTry = Deadline.after(RETRY_PAUSE);
        LOG.warn("This gateway hands the lead to %s, because %s", successor.address(), reason);
        try {
            catalog.handLeadTo(successor.address());
        } catch (ClusterException e) {
            LOG.warn("%s did not take the lead: %s", successor.address(), e.getMessage());
        }
    }

    /** Jobs cannot sample, and schedules do not fire, under a leader whose SQL engine is not up yet. */
    private void handOverIfWithoutSql() {
        List<Member> ready = catalog.isLeader()
                        && !SqlReadiness.isReady(membership, membership.self().id())
                ? membership.alive().stream()
                        .filter(member ->
                                member.gateway() && SqlReadiness.isReady(membership, member.id()) && canLead(member))
                        .toList()
                : List.of();
        if (ready.isEmpty()) {
            sqlDue = Deadline.after(SQL_PATIENCE);
        } else if (sqlDue.passed()) {
            handOver(ready, "it cannot run SQL yet");
        }
    }

    @Override
    public void close() {
        loop.close();
    }
}
