package dev.weft.store.maintenance;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Member;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.GroupBalancer;
import dev.weft.store.group.GroupSize;
import dev.weft.store.group.StandIns;
import dev.weft.store.group.TriplePlan;
import dev.weft.store.maintenance.SweepOrder.Report;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Keeps the recorded {@link TriplePlan} up to date, and asks the {@link GroupBalancer} for moves once it has stood for a while. */
final class Balancing {
    /** Nodes are often added one after another, and each changes the plan. */
    private static final Duration CALM = Duration.ofSeconds(30);

    /** A new disk that comes within this time takes the seats of the one that it replaces, and no other triple changes. */
    private static final Duration SEATS_HELD = Duration.ofHours(1);

    private final ClusterNode cluster;
    private final StandIns standIns;
    private final GroupSize size;
    private final Predicate<String> isSpared;
    private final StateTimers<String> silence;
    private final StateTimers<TriplePlan> standing;

    Balancing(ClusterNode cluster, StandIns standIns, GroupSize size, Predicate<String> isSpared) {
        this.cluster = cluster;
        this.standIns = standIns;
        this.size = size;
        this.isSpared = isSpared;
        this.silence = new StateTimers<>(cluster.clock(), SEATS_HELD);
        this.standing = new StateTimers<>(cluster.clock(), CALM);
    }

    /** @param groups as this round leaves them. Only those that it has not changed may move */
    List<CopyGroup> moves(Snapshot snapshot, List<CopyGroup> groups, MaintenanceFindings findings) {
        if (groups.stream().noneMatch(group -> group.copies() == TriplePlan.COPIES)) {
            return List.of();
        }
        TriplePlan plan = currentPlan(snapshot, findings);
        if (!snapshot.get(TriplePlan.KEY, TriplePlan.class).equals(Optional.of(plan))) {
            cluster.catalog()
                    .commit(Transaction.on(snapshot)
                            .requireUnchanged(TriplePlan.KEY)
                            .put(TriplePlan.KEY, plan)
                            .build());
        }
        if (standing.overdue(List.of(plan)).isEmpty()
                || findings.live().anyManifestOutOfReach().isPresent()) {
            return List.of();
        }
        return GroupBalancer.moves(plan.among(Member.allIn(snapshot)), groups, size, facts(snapshot, findings));
    }

    private TriplePlan currentPlan(Snapshot snapshot, MaintenanceFindings findings) {
        TriplePlan plan = TriplePlan.in(snapshot);
        List<String> away = Absence.allIn(snapshot).stream().map(Absence::node).toList();
        List<String> silent = Member.allIn(snapshot).stream()
                .filter(Member::takesWork)
                .map(Member::id)
                .filter(node -> !findings.reports().containsKey(node) && !away.contains(node))
                .toList();
        Set<String> overdue = silence.overdue(silent);
        List<String> absent = silent.stream()
                .filter(node -> overdue.contains(node) || plan.absent().contains(node))
                .toList();
        return new TriplePlan(plan.triples(), absent).revisedFor(Member.allIn(snapshot));
    }

    private GroupBalancer.Facts facts(Snapshot snapshot, MaintenanceFindings findings) {
        Predicate<List<Member>> canBeReliedOn = standIns.reliableIn(snapshot);
        return new GroupBalancer.Facts() {
            @Override
            public long bytes(CopyGroup group) {
                return findings.live().tableBytes(group.id());
            }

            @Override
            public long allBytes(CopyGroup group) {
                return findings.live().bytes(group.id());
            }

            @Override
            public boolean isWhole(CopyGroup group) {
                return findings.isWhole(group)
                        && CopyGroup.in(snapshot, group.id()).equals(Optional.of(group));
            }

            @Override
            public boolean isUsable(List<Member> triple) {
                return triple.stream()
                                .map(Member::id)
                                .allMatch(node -> findings.reports().containsKey(node)
                                        && !isSpared.test(node)
                                        && cluster.membership().isFitFor(Duty.NEW_FILES, node))
                        && canBeReliedOn.test(triple);
            }

            @Override
            public long roomBytes(String node) {
                Report report = findings.reports().get(node);
                return report == null ? 0 : report.roomBytes();
            }
        };
    }
}
