package dev.weft.store.maintenance;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Member;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.StoreStatus;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.GroupSize;
import dev.weft.store.maintenance.Scrubber.Audit;
import dev.weft.store.maintenance.SweepOrder.Report;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Runs rounds of collection and repair for the whole cluster, on the leading gateway. It keeps nothing that it could
 * not work out again, and two instances at once are safe: what is garbage at one revision stays garbage, and every
 * change to a group is conditional.
 */
public final class StoreMaintenance {
    private static final Logger log = Logger.get(StoreMaintenance.class);
    private static final Duration SWEEP_TIMEOUT = Duration.ofSeconds(10);

    /**
     * @param horizon the files of which {@link #live} says whether they are needed, leaving aside the pins of silent nodes
     * @param mayGrow whether some manifest was out of reach, but may yet be read
     */
    private record Listing(CollectionHorizon horizon, boolean mayGrow) {}

    enum Need {
        NEEDED,
        /** Nothing in the catalog needs the file any more, so its copies may have been deleted. */
        GIVEN_UP,
        PERHAPS_UNDER_A_LOST_MANIFEST
    }

    private final ClusterNode cluster;
    private final Executor executor;
    private final Function<FileRef, Manifest> manifests;
    private final Reachability live = new Reachability();
    private final LeaseCensus census;
    private final LaggingGateways laggingGateways;
    private final LiveListSender lists;
    private final GroupMover mover;
    private MaintenanceFindings lastFindings = new MaintenanceFindings(Map.of(), live, Map.of(), Set.of());
    private CollectionHorizon lastHorizon = new CollectionHorizon(0, Set.of(), 0);

    private volatile Optional<Listing> known = Optional.empty();

    /** The groups that had every live file in the last round. */
    private Set<Integer> wholeGroups = Set.of();

    /** The groups that had lost files in the last round. */
    private Set<Integer> damagedGroups = Set.of();

    /** @param grace how long a node may be silent before its leases are ended and its copies made elsewhere */
    public StoreMaintenance(
            ClusterNode cluster,
            Executor executor,
            Function<FileRef, Manifest> manifests,
            Duration grace,
            GroupSize size,
            RandomGenerator random) {
        this.cluster = cluster;
        this.executor = executor;
        this.manifests = manifests;
        this.census = new LeaseCensus(cluster, executor, grace);
        this.laggingGateways = new LaggingGateways(cluster, executor, grace);
        this.lists = new LiveListSender(cluster.rpc(), live, random);
        this.mover = new GroupMover(cluster, executor, grace, size);
    }

    public StoreStatus round() {
        Snapshot snapshot = cluster.catalog().snapshot();
        LeaseCensus.Result claimed = census.take(snapshot);
        lists.nextRound();
        live.update(claimed.roots(), snapshot.revision(), rootRevisions(snapshot), manifests);
        known = Optional.of(new Listing(
                new CollectionHorizon(
                        snapshot.revision(),
                        claimed.openLeases(),
                        claimed.scratchLeases(),
                        live.uncertainUpTo(),
                        live.unreadExcerpts(),
                        0),
                live.anyManifestOutOfReach().isPresent()));
        long uncertainUpTo = claimed.complete() ? live.uncertainUpTo() : Long.MAX_VALUE;
        var horizon = new CollectionHorizon(
                snapshot.revision(),
                claimed.openLeases(),
                claimed.scratchLeases(),
                uncertainUpTo,
                live.unreadExcerpts(),
                laggingGateways.keptUpTo(snapshot));

        List<CopyGroup> groups = snapshot.scan(CopyGroup.PREFIX, CopyGroup.class);
        Map<String, Member> members = Member.allIn(snapshot).stream().collect(toMap(Member::id, member -> member));
        Map<String, Report> reports = sweep(snapshot, groups, horizon);
        Set<String> failingDisks = members.keySet().stream()
                .filter(node -> cluster.membership().verdict(node).has(Ailment.DISK_FAILING))
                .collect(toSet());
        lastFindings = new MaintenanceFindings(members, live, reports, failingDisks);
        lastHorizon = horizon;
        wholeGroups = groups.stream()
                .filter(group -> lastFindings.isWhole(group) && !lastFindings.awaitsAudit(group))
                .map(CopyGroup::id)
                .collect(toSet());
        StoreStatus status = new Stocktaking(snapshot, horizon, lastFindings).status(groups);
        logNewLosses(status);
        mover.act(snapshot, groups, horizon, lastFindings);
        return status;
    }

    /**
     * Whether the file is still needed. That is not known before the first round, nor while a manifest that may list the
     * file is out of reach. Any thread may call this.
     */
    Optional<Need> needOf(FileRef file) {
        return known.flatMap(listing -> {
            if (live.contains(file)) {
                return Optional.of(Need.NEEDED);
            }
            if (listing.horizon().isUncertainOf(file)) {
                return listing.mayGrow() ? Optional.empty() : Optional.of(Need.PERHAPS_UNDER_A_LOST_MANIFEST);
            }
            return Optional.of(listing.horizon().covers(file) ? Need.GIVEN_UP : Need.NEEDED);
        });
    }

    /** Says once for each group that it has lost files, and which folders would bring them back. */
    private void logNewLosses(StoreStatus status) {
        List<StoreStatus.Group> damaged =
                status.groups().stream().filter(group -> group.lostFiles() > 0).toList();
        damaged.stream()
                .filter(group -> !damagedGroups.contains(group.id()))
                .forEach(group -> log.warn(
                        "Copy group %d has lost files, and waits for %s",
                        group.id(), group.waitsFor().orElse("their disks")));
        damagedGroups = damaged.stream().map(StoreStatus.Group::id).collect(toSet());
    }

    /** The earliest revision at which an entry of the snapshot was written that names each root. */
    private static Map<FileRef, Long> rootRevisions(Snapshot snapshot) {
        Map<FileRef, Long> revisions = new HashMap<>();
        for (Entry entry : snapshot.scan("")) {
            entry.roots().forEach(root -> revisions.merge(FileRef.parse(root), entry.revision(), Math::min));
        }
        return revisions;
    }

    private Map<String, Report> sweep(Snapshot snapshot, List<CopyGroup> groups, CollectionHorizon horizon) {
        ListMultimap<String, CopyGroup> groupsByNode = ArrayListMultimap.create();
        groups.forEach(group -> group.nodes().forEach(node -> groupsByNode.put(node, group)));
        long groupsRevision = snapshot.scan(CopyGroup.PREFIX).stream()
                .mapToLong(Entry::revision)
                .max()
                .orElse(0);
        List<Member> nodes = Member.allIn(snapshot).stream()
                .filter(member -> cluster.membership().isAlive(member.id()))
                .toList();
        SetMultimap<String, Audit> audits = auditsByNode(snapshot, groups);
        var pace = new RepairPace(
                lastFindings.members(),
                groups.stream()
                        .flatMap(group -> lastFindings.gapIn(group).stream())
                        .toList());
        Map<String, Report> reports = new LinkedHashMap<>(FanOut.ask(
                nodes,
                Member::id,
                node -> sweep(
                        node,
                        groupsByNode.get(node.id()),
                        groupsRevision,
                        horizon,
                        audits.get(node.id()),
                        pace.of(node.id())),
                executor));
        // A dedicated gateway has a part in the store only for as long as it has copies from before.
        nodes.stream()
                .filter(member -> !member.computes() && !groupsByNode.containsKey(member.id()))
                .forEach(member -> reports.computeIfPresent(
                        member.id(), (_, report) -> report.mentionedGroups().isEmpty() ? null : report));
        return reports;
    }

    private SetMultimap<String, Audit> auditsByNode(Snapshot snapshot, List<CopyGroup> groups) {
        var audits = ImmutableSetMultimap.<String, Audit>builder();
        for (CopyGroup group : groups) {
            if (lastFindings.needsAudit(group)) {
                var audit = new Audit(group.id(), group.revisionIn(snapshot));
                group.staying().forEach(holder -> audits.put(holder.node(), audit));
            }
        }
        return audits.build();
    }

    /**
     * The groups of which a node may give up its copies although it is not in them. It may have the only sound ones,
     * because it was away for long, or a recovery has lost a move. It may let them go if the last round found the group
     * whole, provided that it reported them in that round and so had the holders audited.
     */
    private Set<Integer> dispensableGroups(CollectionHorizon horizon, Member node) {
        Report report = lastFindings.reports().get(node.id());
        Set<Integer> whole = horizon.upholds(lastHorizon) ? wholeGroups : Set.of();
        return report == null
                ? Set.of()
                : Sets.filter(
                        report.mentionedGroups(),
                        group -> whole.contains(group) || !live.groups().contains(group));
    }

    private Report sweep(
            Member node,
            List<CopyGroup> groups,
            long groupsRevision,
            CollectionHorizon horizon,
            Set<Audit> audits,
            RepairPace.Share pace) {
        Set<Integer> cleared = new TreeSet<>(dispensableGroups(horizon, node));
        cleared.addAll(ids(groups));
        List<CopyGroup> moving = groups.stream().filter(CopyGroup::moving).toList();
        List<FileRef> unlisted = moving.stream()
                .flatMap(group -> lastFindings.unlisted(group).stream())
                .toList();
        return lists.sendThen(node, ids(groups), stamp -> {
            var sweepOrder = new SweepOrder(
                    stamp,
                    horizon,
                    groupsRevision,
                    ids(moving),
                    unlisted,
                    cleared,
                    audits,
                    lastFindings.neighbours(node),
                    pace);
            return cluster.rpc().call(node, SweepOrder.RUN, sweepOrder, SWEEP_TIMEOUT);
        });
    }

    private static List<Integer> ids(List<CopyGroup> groups) {
        return groups.stream().map(CopyGroup::id).toList();
    }
}
