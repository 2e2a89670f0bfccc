package dev.weft.store.maintenance;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.disk.FilesByGroup.Amount;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.CopyGroup.Holder;
import dev.weft.store.group.GroupSize;
import dev.weft.store.maintenance.SweepOrder.Holding;
import dev.weft.store.maintenance.SweepOrder.Report;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The conclusions that can be drawn from the nodes' reports in one maintenance round. All methods are pure.
 *
 * @param members the members by id
 * @param reports the reports by node id, from the nodes that answered
 * @param failingDisks the nodes whose disks fail or do not answer. They report from memory, so their copies are in doubt
 * @param reporters for each group, the nodes whose reports mention it
 */
record MaintenanceFindings(
        Map<String, Member> members,
        Reachability live,
        Map<String, Report> reports,
        Set<String> failingDisks,
        SetMultimap<Integer, String> reporters) {
    /** So many holders of a group are given up for their fetches. If more fail, the fault is rather their sources'. */
    private static final int HELD_UP_MAX = 3;

    MaintenanceFindings(
            Map<String, Member> members, Reachability live, Map<String, Report> reports, Set<String> failingDisks) {
        this(members, live, reports, failingDisks, reportersIn(reports));
    }

    private static SetMultimap<Integer, String> reportersIn(Map<String, Report> reports) {
        var reporters = ImmutableSetMultimap.<Integer, String>builder();
        reports.forEach((node, report) -> report.mentionedGroups().forEach(group -> reporters.put(group, node)));
        return reporters.build();
    }

    /**
     * The node's report, if the copies that it claims can be relied on. Whatever counts copies, or lets one go for another, asks
     * this. Copies that are in doubt are still read, and are never lost or deleted for that.
     */
    Optional<Report> reliable(String node) {
        return Optional.ofNullable(reports.get(node)).filter(_ -> !failingDisks.contains(node));
    }

    /** The full holders that can be relied on for all files of the group that any node has. */
    List<String> soundHolders(CopyGroup group) {
        return group.holders().stream()
                .filter(holder -> !holder.joining())
                .map(Holder::node)
                .filter(node -> reliable(node)
                        .map(report -> report.of(group.id()))
                        .filter(holding -> holding.missing() == holding.lost())
                        .isPresent())
                .toList();
    }

    /** Who must fetch files of the group, and from whom. A newcomer that has not reported on it yet lacks them all. */
    Optional<RepairPace.Gap> gapIn(CopyGroup group) {
        List<String> sources = new ArrayList<>();
        List<String> fetchers = new ArrayList<>();
        for (Holder holder : group.holders()) {
            reliable(holder.node()).ifPresent(report -> {
                Holding holding = report.of(group.id());
                boolean lacks = holding.missing() > 0 || (holder.joining() && holding.held() == 0);
                (lacks ? fetchers : sources).add(holder.node());
            });
        }
        return fetchers.isEmpty() ? Optional.empty() : Optional.of(new RepairPace.Gap(group.id(), sources, fetchers));
    }

    /** Whether a sealed group has become small, by the measure of each of its holders. */
    boolean hasRoomAgain(CopyGroup group, GroupSize size) {
        return group.nodes().stream()
                .map(reports::get)
                .allMatch(report -> report != null
                        && size.hasRoomAgain(
                                report.of(group.id()).onDisk(), new Amount(report.files(), report.bytes())));
    }

    /**
     * Whether the group's leavers may go: all who stay have a sound copy of every file that is alive or may yet be committed.
     *
     * @param changedAt the revision of the group's entry, since which it has taken no file
     */
    boolean canSettle(CopyGroup group, CollectionHorizon horizon, long changedAt) {
        if (!awaitedReporters(group, horizon, changedAt).isEmpty()) {
            return false;
        }
        if (group.staying().findAny().isEmpty()) {
            return isEmpty(group);
        }
        if (awaitsAudit(group)) {
            return false;
        }
        Set<FileRef> unlisted = unlisted(group);
        return allWhoStay(
                group, holding -> holding.missing() == 0 && new HashSet<>(holding.unlisted()).containsAll(unlisted));
    }

    private boolean allWhoStay(CopyGroup group, Predicate<Holding> test) {
        return group.staying()
                .allMatch(holder -> reliable(holder.node())
                        .filter(report -> test.test(report.of(group.id())))
                        .isPresent());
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
     * The holders that must report before every file of a moving group is known. If our list may lack some, a silent member
     * may have the only copy of one, since the others may have lost theirs without knowing. Former members are not waited
     * for, unless only they ever had the files: their disks may yet come back. Nor is a leaver, if all that our list lacks is
     * behind manifests that are lost, since that might never end, or is scratch, which a job keeps all night.
     * Nobody is waited for in a retiring group that can have nothing but scratch.
     */
    List<Holder> awaitedReporters(CopyGroup group, CollectionHorizon horizon, long changedAt) {
        boolean retiring = group.staying().findAny().isEmpty() && isEmpty(group);
        if (horizon.coversAllUpTo(changedAt) || (retiring && horizon.coversAllButUnreadAndScratchUpTo(changedAt))) {
            return List.of();
        }
        List<Holder> silent = group.holders().stream()
                .filter(holder -> !reports.containsKey(holder.node()))
                .toList();
        if (group.holders().stream().allMatch(holder -> holder.joining() || silent.contains(holder))) {
            return silent;
        }
        boolean listIsFinal = horizon.coversAllButUnreadAndScratchUpTo(changedAt)
                && live.anyManifestOutOfReach().isEmpty();
        return silent.stream()
                .filter(holder -> members.containsKey(holder.node()) && !(listIsFinal && holder.leaving()))
                .toList();
    }

    /** Whether the holder's disk fails, or takes none of the copies that it lacks. */
    boolean hasUnfitDisk(String node, CopyGroup group) {
        Report report = reports.get(node);
        return failingDisks.contains(node)
                || (report != null
                        && report.roomBytes() == 0
                        && report.of(group.id()).missing() > 0);
    }

    /** The holders that do not get on with fetching what they lack, although another has it all. */
    List<String> heldUp(CopyGroup group) {
        List<String> heldUp = group.nodes().stream()
                .filter(node -> reliable(node)
                        .filter(report -> report.of(group.id()).heldUp())
                        .isPresent())
                .limit(HELD_UP_MAX)
                .toList();
        return heldUp.isEmpty() || soundHolders(group).isEmpty() ? List.of() : heldUp;
    }

    /** Whether the node has copies outside its groups, while a manifest that may list them is yet to be found. */
    boolean mayHoldUnlisted(String node, Snapshot snapshot) {
        return live.anyManifestOutOfReach().isPresent()
                && reliable(node).stream()
                        .flatMap(report -> report.groups().entrySet().stream())
                        .filter(holding -> holding.getValue().held() > 0)
                        .anyMatch(holding -> CopyGroup.in(snapshot, holding.getKey())
                                .filter(group -> group.nodes().contains(node))
                                .isEmpty());
    }

    /** Whether the group is known to have no files. A manifest that is unread may list some, on disks that are away. */
    boolean isEmpty(CopyGroup group) {
        return live.hasReadEverything()
                && live.files(group.id()).isEmpty()
                && holdings(group).allMatch(holding -> holding.held() == 0)
                && finders(group).isEmpty();
    }

    /** The groups that live files name, but that the catalog does not have. They are given without holders. */
    List<CopyGroup> forgottenGroups(Snapshot snapshot) {
        return live.groups().stream()
                .filter(id -> CopyGroup.in(snapshot, id).isEmpty())
                .map(id -> {
                    boolean ofTables =
                            live.files(id).stream().anyMatch(file -> file.id().isKept());
                    int most = CopyPlacement.table().copies();
                    int fewest = ofTables ? most : CopyPlacement.modelVersion().copies();
                    return new CopyGroup(id, Math.clamp(reporters.get(id).size(), fewest, most), List.of());
                })
                .toList();
    }

    /** Whether the group is empty, and has a draining holder that nobody can replace, since all its holders are silent. */
    boolean onlyHoldsUpADrain(CopyGroup group) {
        return isEmpty(group)
                && group.nodes().stream().noneMatch(reports::containsKey)
                && group.nodes().stream().map(members::get).anyMatch(member -> member != null && member.drains());
    }

    /** Whether all who stay in the group have shown that they have every file on our list. */
    boolean isWhole(CopyGroup group) {
        return live.files(group.id()).isEmpty()
                || (group.staying().findAny().isPresent() && allWhoStay(group, holding -> holding.missing() == 0));
    }

    /**
     * Nodes outside the group that have some of its files: former holders, or those of a move that a recovery has lost.
     * Copies that are merely kept count only if the holders may be unable to mend each other.
     */
    List<Member> finders(CopyGroup group) {
        boolean wantsKept = hasNoCompleteHolder(group);
        return reporters.get(group.id()).stream()
                .filter(node -> !group.nodes().contains(node))
                .filter(node -> reports.get(node).of(group.id()).held() > 0
                        || (wantsKept && reports.get(node).kept().groups().contains(group.id())))
                .map(members::get)
                .toList();
    }

    /** Holders that are all silent may well have every file. */
    private boolean hasNoCompleteHolder(CopyGroup group) {
        boolean known =
                holdings(group).findAny().isPresent() || group.nodes().stream().noneMatch(members::containsKey);
        return known && !live.files(group.id()).isEmpty() && holdings(group).allMatch(holding -> holding.missing() > 0);
    }

    /** How many bytes each other node on the node's disk keeps, if it keeps any. */
    Map<String, Long> neighbours(Member node) {
        Report own = reports.get(node.id());
        Map<String, Long> keptBytes = new TreeMap<>();
        if (own != null && own.kept().device().isPresent()) {
            reports.forEach((id, other) -> {
                if (!id.equals(node.id())
                        && other.kept().bytes() > 0
                        && other.kept().device().equals(own.kept().device())
                        && members.get(id)
                                .address()
                                .host()
                                .equals(node.address().host())) {
                    keptBytes.put(id, other.kept().bytes());
                }
            });
        }
        return keptBytes;
    }

    Set<FileRef> unlisted(CopyGroup group) {
        Set<FileRef> unlisted = new LinkedHashSet<>();
        holdings(group).forEach(holding -> unlisted.addAll(holding.unlisted()));
        return unlisted;
    }

    Stream<Holding> holdings(CopyGroup group) {
        return group.nodes().stream()
                .filter(reports::containsKey)
                .map(node -> reports.get(node).of(group.id()));
    }
}
