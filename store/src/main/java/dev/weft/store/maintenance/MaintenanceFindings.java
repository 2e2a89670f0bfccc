package dev.weft.store.maintenance;

import dev.weft.cluster.membership.Member;
import dev.weft.store.FileRef;
import dev.weft.store.StoreStatus;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.CopyGroup.Holder;
import dev.weft.store.maintenance.SweepOrder.Holding;
import dev.weft.store.maintenance.SweepOrder.Report;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The conclusions that can be drawn from the nodes' reports in one maintenance round. All methods are pure.
 *
 * @param members the members by id
 * @param reports the reports by node id, from the nodes that answered
 */
record MaintenanceFindings(Map<String, Member> members, Reachability live, Map<String, Report> reports) {
    /**
     * Whether the group's leavers may go: all who stay have a sound copy of every file that is alive or may yet be committed.
     *
     * @param allListed whether every such file of the group is on our list
     */
    boolean canSettle(CopyGroup group, boolean allListed) {
        if (!allListed && !reportsShowEveryFile(group)) {
            return false;
        }
        if (group.staying().findAny().isEmpty()) {
            return isEmpty(group);
        }
        if (awaitsAudit(group)) {
            return false;
        }
        Set<FileRef> unlisted = unlisted(group);
        return group.staying().allMatch(holder -> {
            Report report = reports.get(holder.node());
            return report != null
                    && report.of(group.id()).missing() == 0
                    && new HashSet<>(report.of(group.id()).unlisted()).containsAll(unlisted);
        });
    }

    /**
     * Whether the holders must read their copies again, because some other node is about to give up its own, which may
     * be the only ones that have not rotted unnoticed.
     */
    boolean needsAudit(CopyGroup group) {
        return group.holders().stream().anyMatch(Holder::leaving)
                || !finders(group).isEmpty();
    }

    boolean awaitsAudit(CopyGroup group) {
        return needsAudit(group)
                && !group.staying()
                        .map(holder -> reports.get(holder.node()))
                        .allMatch(report -> report != null && report.audited().contains(group.id()));
    }

    /**
     * Whether the reports are sure to name every file of the group. A silent member may have the only copy of a file,
     * since the others may have lost theirs without knowing. Former members are not waited for, unless only they ever
     * had the files: their disks may yet come back.
     */
    private boolean reportsShowEveryFile(CopyGroup group) {
        return group.nodes().stream().filter(members::containsKey).allMatch(reports::containsKey)
                && group.holders().stream().anyMatch(holder -> !holder.joining() && reports.containsKey(holder.node()));
    }

    boolean isEmpty(CopyGroup group) {
        return live.files(group.id()).isEmpty()
                && holdings(group).allMatch(holding -> holding.kept() == 0)
                && finders(group).isEmpty();
    }

    /** Whether all who stay in the group have shown that they have every file on our list. */
    boolean isWhole(CopyGroup group) {
        return live.files(group.id()).isEmpty()
                || (group.staying().findAny().isPresent()
                        && group.staying()
                                .map(holder -> reports.get(holder.node()))
                                .allMatch(report ->
                                        report != null && report.of(group.id()).missing() == 0));
    }

    /** Nodes outside the group that have some of its files: former holders, or those of a move that a recovery has lost. */
    List<Member> finders(CopyGroup group) {
        return reports.entrySet().stream()
                .filter(report -> report.getValue().of(group.id()).kept() > 0)
                .filter(report -> !group.nodes().contains(report.getKey()))
                .map(report -> members.get(report.getKey()))
                .toList();
    }

    Set<FileRef> unlisted(CopyGroup group) {
        Set<FileRef> unlisted = new LinkedHashSet<>();
        holdings(group).forEach(holding -> unlisted.addAll(holding.unlisted()));
        return unlisted;
    }

    StoreStatus status(List<CopyGroup> groups) {
        long machines = members.values().stream()
                .filter(Member::takesWork)
                .map(Member::machine)
                .distinct()
                .count();
        List<StoreStatus.Group> summaries =
                groups.stream().map(group -> summarize(group, machines)).toList();
        return new StoreStatus(
                summaries.stream().mapToLong(StoreStatus.Group::files).sum(),
                summaries.stream().mapToLong(StoreStatus.Group::bytes).sum(),
                summaries.stream().mapToLong(StoreStatus.Group::missingCopies).sum(),
                summaries,
                reports.entrySet().stream()
                        .map(report -> summarize(report.getKey(), report.getValue()))
                        .toList());
    }

    private Stream<Holding> holdings(CopyGroup group) {
        return group.nodes().stream()
                .filter(reports::containsKey)
                .map(node -> reports.get(node).of(group.id()));
    }

    private StoreStatus.Group summarize(CopyGroup group, long machines) {
        long files = live.files(group.id()).size();
        long vacancies =
                Math.max(0, Math.min(group.copies(), machines) - group.staying().count());
        long missing = group.staying()
                .map(holder -> reports.get(holder.node()))
                .mapToLong(
                        report -> report == null ? files : report.of(group.id()).missing())
                .sum();
        return new StoreStatus.Group(
                group.id(),
                group.copies(),
                group.nodes(),
                group.holders().stream()
                        .filter(Holder::joining)
                        .map(Holder::node)
                        .toList(),
                files,
                live.bytes(group.id()),
                missing + vacancies * files);
    }

    private static StoreStatus.Node summarize(String node, Report report) {
        long missing =
                report.groups().values().stream().mapToLong(Holding::missing).sum();
        return new StoreStatus.Node(node, report.files(), report.bytes(), report.freeBytes(), missing);
    }
}
