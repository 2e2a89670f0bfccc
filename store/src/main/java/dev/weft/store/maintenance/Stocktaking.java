package dev.weft.store.maintenance;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.store.FileRef;
import dev.weft.store.StoreStatus;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.CopyGroup.Holder;
import dev.weft.store.maintenance.SweepOrder.Holding;
import dev.weft.store.maintenance.SweepOrder.Report;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Turns one round's findings into what an operator is told: what is missing, what is lost, and what repair waits for. */
final class Stocktaking {
    private final Snapshot snapshot;
    private final CollectionHorizon horizon;
    private final MaintenanceFindings findings;

    /** On how many machines a file could be. Those that are draining count only to make up two. */
    private final long machines;

    Stocktaking(Snapshot snapshot, CollectionHorizon horizon, MaintenanceFindings findings) {
        this.snapshot = snapshot;
        this.horizon = horizon;
        this.findings = findings;
        this.machines = Math.max(machinesWith(Member::takesWork), Math.clamp(machinesWith(Member::computes), 1, 2));
    }

    StoreStatus status(List<CopyGroup> groups) {
        List<StoreStatus.Group> summaries = Stream.concat(groups.stream(), findings.forgottenGroups(snapshot).stream())
                .map(this::summarize)
                .toList();
        Set<Integer> onlyMoving = summaries.stream()
                .filter(group -> group.missingCopies() == 0 && !group.joining().isEmpty())
                .map(StoreStatus.Group::id)
                .collect(toSet());
        return new StoreStatus(
                summaries.stream().mapToLong(StoreStatus.Group::files).sum(),
                summaries.stream().mapToLong(StoreStatus.Group::bytes).sum(),
                summaries.stream().mapToLong(StoreStatus.Group::missingCopies).sum(),
                summaries.stream().mapToLong(StoreStatus.Group::lostFiles).sum(),
                summaries,
                findings.reports().entrySet().stream()
                        .map(report -> summarize(report.getKey(), report.getValue(), onlyMoving))
                        .toList(),
                findings.reports().keySet().stream()
                        .filter(node -> findings.mayHoldUnlisted(node, snapshot))
                        .collect(toSet()));
    }

    private StoreStatus.Group summarize(CopyGroup group) {
        long files = findings.live().files(group.id()).size();
        List<Holder> staying = group.staying().filter(this::isMember).toList();
        long vacancies = Math.max(
                0,
                Math.min(group.copies(), machines)
                        - staying.stream().map(Holder::machine).distinct().count());
        long missing = missingOn(staying.stream(), group);
        if (group.balancing()) {
            // Nothing is missing while those who had the group before the move still have it.
            missing = Math.min(missing, missingOn(group.holders().stream().filter(holder -> !holder.joining()), group));
        }
        long lost = isOrphan(group)
                ? files
                : findings.holdings(group).mapToLong(Holding::lost).max().orElse(0);
        return new StoreStatus.Group(
                group.id(),
                group.copies(),
                group.nodes(),
                group.holders().stream()
                        .filter(Holder::joining)
                        .map(Holder::node)
                        .toList(),
                findings.soundHolders(group),
                files,
                findings.live().bytes(group.id()),
                missing + vacancies * files,
                lost,
                obstacle(group, vacancies * files > 0));
    }

    private long missingOn(Stream<Holder> holders, CopyGroup group) {
        long files = findings.live().files(group.id()).size();
        return holders.mapToLong(holder -> findings.reliable(holder.node())
                        .map(report -> report.of(group.id()).missing())
                        .orElse(files))
                .sum();
    }

    /** What keeps the group's repair or move from ending by itself, if anything does. */
    private Optional<String> obstacle(CopyGroup group, boolean shortOfHolders) {
        return anyLost(group)
                .map(file -> "%s with the lost file %s, or the drop of what needs that file"
                        .formatted(formerFolders(group), file))
                .or(() -> obstacleToDrain(group))
                .or(() -> naming(
                        "the disk of %s, which is full or failing",
                        group.staying().filter(holder -> findings.hasUnfitDisk(holder.node(), group))))
                .or(() -> naming(
                        "%s to reach the other holders",
                        group.staying().filter(holder -> findings.heldUp(group).contains(holder.node()))))
                .or(() -> naming(
                        "an answer from %s",
                        group.staying()
                                .filter(holder ->
                                        isMember(holder) && !findings.reports().containsKey(holder.node()))))
                .or(() -> group.moving() ? awaitedReports(group) : Optional.empty())
                .or(() -> Optional.of("another machine that is up and has room").filter(_ -> shortOfHolders));
    }

    /** Why a draining holder has to stay. Another machine is of no use while there is nobody to copy from. */
    private Optional<String> obstacleToDrain(CopyGroup group) {
        if (group.staying().noneMatch(this::isDraining)) {
            return Optional.empty();
        }
        if (group.nodes().stream().anyMatch(findings.reports()::containsKey)) {
            return naming(
                    "another machine that can take the copies of %s",
                    group.staying().filter(this::isDraining));
        }
        return findings.live().files(group.id()).stream()
                .min(comparing(FileRef::toString))
                .flatMap(file -> naming(
                        "an answer from %s, since no other machine has the file " + file
                                + ". If they are gone for good, start empty nodes at their addresses, or drop what needs that file",
                        group.holders().stream().filter(this::isMember)));
    }

    /** Names the folders on which the group's files were last seen, and on which no node runs any more. */
    private String formerFolders(CopyGroup group) {
        String folders = group.holders().stream()
                .filter(holder -> !isMember(holder))
                .map(holder -> "the folder of node %s (last on %s)".formatted(holder.node(), holder.machine()))
                .sorted()
                .collect(joining(" or "));
        return folders.isEmpty() ? "a disk" : folders;
    }

    private Optional<String> awaitedReports(CopyGroup group) {
        String otherwise = findings.live()
                .anyManifestOutOfReach()
                .map(manifest -> "a copy of file " + manifest)
                .orElse(
                        !findings.live().hasReadEverything()
                                ? "the drop of what needs a lost file"
                                : "the end of the writes under way");
        return naming(
                "an answer from %s, or " + otherwise,
                findings.awaitedReporters(group, horizon, group.revisionIn(snapshot)).stream());
    }

    private Optional<FileRef> anyLost(CopyGroup group) {
        return isOrphan(group)
                ? findings.live().files(group.id()).stream().findFirst()
                : findings.holdings(group)
                        .flatMap(holding -> holding.anyLost().stream())
                        .findFirst();
    }

    /** Whether every holder has been drained or replaced. */
    private boolean isOrphan(CopyGroup group) {
        return group.holders().stream().noneMatch(this::isMember);
    }

    private boolean isMember(Holder holder) {
        return findings.members().containsKey(holder.node());
    }

    private boolean isDraining(Holder holder) {
        return isMember(holder) && !findings.members().get(holder.node()).takesWork();
    }

    private long machinesWith(Predicate<Member> wanted) {
        return findings.members().values().stream()
                .filter(wanted)
                .map(Member::machine)
                .distinct()
                .count();
    }

    private static Optional<String> naming(String format, Stream<Holder> holders) {
        String machines = holders.map(Holder::machine).distinct().sorted().collect(joining(", "));
        return machines.isEmpty() ? Optional.empty() : Optional.of(format.formatted(machines));
    }

    private StoreStatus.Node summarize(String node, Report report, Set<Integer> onlyMoving) {
        long missing = report.groups().keySet().stream()
                .filter(group -> !onlyMoving.contains(group))
                .map(report::of)
                .mapToLong(
                        holding -> holding.missing() + (findings.reliable(node).isPresent() ? 0 : holding.held()))
                .sum();
        return new StoreStatus.Node(
                node,
                report.files(),
                report.bytes(),
                report.freeBytes(),
                report.kept().bytes(),
                missing);
    }
}
