package dev.weft.store.group;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.group.CopyGroup.Holder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Chooses the group for a new file, and records the group in the catalog if it is new. */
public final class GroupChooser {
    private static final int NODES_PER_FIRST_DISK_MAX = 3;
    private static final int ATTEMPTS_MAX = 10;

    /** Keeps group ids short, since one is part of every file reference. */
    private static final int ID_MASK = (1 << 24) - 1;

    /** @param revision of the group's entry; its members refuse the file if they know of a later one */
    public record Choice(int group, long revision, List<Member> members) {}

    private record Plan(List<Member> usable, List<Entry> groups, HomeGroups homes) {}

    private final ClusterNode cluster;
    private final GroupView view;
    private final StandIns standIns;
    private final Map<Integer, Plan> lastPlanByCopies = new ConcurrentHashMap<>();

    public GroupChooser(ClusterNode cluster, GroupView view) {
        this.cluster = cluster;
        this.view = view;
        this.standIns = new StandIns(cluster);
    }

    /**
     * @param salt spreads the files of a writer that holds no data itself
     * @return nothing if too few machines are usable just now
     * @throws StoreException if the cluster is too small even with all its nodes up, or has none but {@link StandIns}
     */
    public Optional<Choice> choose(CopyPlacement placement, long salt, Set<String> avoided) {
        Predicate<Member> isUsable =
                member -> cluster.membership().isAlive(member.id()) && !avoided.contains(member.id());
        Snapshot snapshot = view.atLeast(0);
        if (machines(storing(snapshot, isUsable)) < placement.copies()) {
            // Settle for fewer copies only after a fresh, linearizable read of the members.
            snapshot = view.refresh();
        }
        for (int attempt = 0; attempt < ATTEMPTS_MAX; attempt++) {
            List<Member> storing = storing(snapshot, isUsable);
            List<Member> usable = storing.stream().filter(isUsable).toList();
            if (machines(usable) < copiesNeeded(placement, machines(storing))) {
                return Optional.empty();
            }
            List<Entry> groups = snapshot.scan(CopyGroup.PREFIX);
            HomeGroups homes = homes(withoutTheSick(usable, placement.copies()), groups, placement.copies());
            List<Member> members = placement.key().isPresent()
                    ? homes.forKey(placement.key().getAsLong())
                    : homes.of(cluster.self().id()).orElseGet(() -> homes.forKey(salt));
            Set<String> shaky = standIns.in(snapshot);
            Predicate<Member> isSteady = member -> !shaky.contains(member.id());
            if (members.stream().noneMatch(isSteady)) {
                if (standIns.cameTogether(storing, snapshot)) {
                    refuseIfDisksAreStillMislaid(isUsable);
                    return Optional.empty();
                }
                if (storing.stream().anyMatch(isSteady)) {
                    members = HomeGroups.withOneOf(
                            members,
                            cluster.self().id(),
                            usable.stream().filter(isSteady).toList());
                    if (members.stream().noneMatch(isSteady)) {
                        return Optional.empty();
                    }
                }
            }
            members = withAFirstDisk(members, usable, placement, snapshot);
            Optional<Choice> choice = find(groups, members, placement.copies());
            if (choice.isPresent()) {
                return choice;
            }
            snapshot = view.atLeast(register(snapshot, members, placement.copies()));
        }
        return Optional.empty();
    }

    /** Leaves out the nodes that are sick or about to leave, unless a file would then have fewer copies, or lie in one rack. */
    private List<Member> withoutTheSick(List<Member> usable, int copies) {
        List<Member> well = usable.stream()
                .filter(member -> cluster.membership().isFitFor(Duty.NEW_FILES, member.id()))
                .toList();
        return well.size() < usable.size() && machines(well) >= copies && racks(well) >= Math.min(2, racks(usable))
                ? well
                : usable;
    }

    private static long racks(List<Member> members) {
        return members.stream().map(Member::rack).distinct().count();
    }

    /**
     * Brings a node that has replaced no disk into a group that has none, since the others' old disks may be put back all at
     * once. Where such nodes have become rare, they would get too many copies, and the disks are taken to be gone.
     */
    private List<Member> withAFirstDisk(
            List<Member> group, List<Member> usable, CopyPlacement placement, Snapshot snapshot) {
        if (group.size() == usable.size()) {
            return group;
        }
        Set<String> displacers = standIns.displacers(snapshot);
        if (!group.stream().map(Member::id).allMatch(displacers::contains)) {
            return group;
        }
        List<Member> onFirstDisks = usable.stream()
                .filter(member -> !displacers.contains(member.id()))
                .toList();
        // Files with one key must meet, whoever writes them.
        String kept = placement.key().isPresent()
                ? group.getFirst().id()
                : cluster.self().id();
        return onFirstDisks.size() * NODES_PER_FIRST_DISK_MAX < usable.size()
                ? group
                : HomeGroups.withOneOf(group, kept, onFirstDisks);
    }

    private void refuseIfDisksAreStillMislaid(Predicate<Member> isUsable) {
        Snapshot fresh = view.refresh();
        List<Member> storing = storing(fresh, isUsable);
        if (standIns.cameTogether(storing, fresh)) {
            throw new StoreException(
                    Reason.TOO_FEW_MACHINES,
                    "Nothing was written: %s started without the disks that hold some files, and no other machine can take a copy. Put the disks back, drop the tables and models that are lost, or add a machine"
                            .formatted(storing.stream()
                                    .map(Member::machine)
                                    .distinct()
                                    .sorted()
                                    .collect(joining(", "))));
        }
    }

    private static long copiesNeeded(CopyPlacement placement, long machines) {
        if (machines < placement.minCopies()) {
            throw new StoreException(
                    Reason.TOO_FEW_MACHINES,
                    "This needs %d copies on as many machines, but the cluster has only %d that can store files"
                            .formatted(placement.minCopies(), machines));
        }
        return Math.max(placement.minCopies(), Math.min(Math.min(2, placement.copies()), machines));
    }

    private HomeGroups homes(List<Member> usable, List<Entry> groups, int copies) {
        Plan plan = lastPlanByCopies.get(copies);
        if (plan == null || !plan.usable().equals(usable) || !plan.groups().equals(groups)) {
            List<CopyGroup> oldestFirst = groups.stream()
                    .sorted(comparingLong(Entry::revision))
                    .map(entry -> entry.as(CopyGroup.class))
                    .toList();
            plan = new Plan(usable, groups, new HomeGroups(usable, oldestFirst, copies));
            lastPlanByCopies.put(copies, plan);
        }
        return plan.homes();
    }

    private static Optional<Choice> find(List<Entry> groups, List<Member> members, int copies) {
        List<Holder> wanted = members.stream().map(Holder::of).toList();
        for (Entry entry : groups) {
            CopyGroup group = entry.as(CopyGroup.class);
            if (group.copies() == copies
                    && group.holders().size() == wanted.size()
                    && group.holders().containsAll(wanted)) {
                return Optional.of(new Choice(group.id(), entry.revision(), members));
            }
        }
        return Optional.empty();
    }

    /**
     * Records a new group in the catalog. Nodes that create the same group at the same time derive the same id, so only
     * one of them succeeds.
     */
    private long register(Snapshot snapshot, List<Member> members, int copies) {
        int id = (int) HomeGroups.hash(copies, members) & ID_MASK;
        while (CopyGroup.in(snapshot, id).isPresent()) {
            id++;
        }
        var group = new CopyGroup(id, copies, members.stream().map(Holder::of).toList());
        Transaction.Builder transaction =
                Transaction.on(snapshot).requireAbsent(CopyGroup.key(id)).put(CopyGroup.key(id), group);
        for (Member member : members) {
            // A node that has begun to drain must not slip into a new group unnoticed, by us or by whoever removes it.
            transaction.requireUnchanged(Member.key(member.id()));
            if (!member.takesWork()) {
                transaction.put(Member.key(member.id()), member);
            }
        }
        return cluster.catalog().commit(transaction.build()).revision();
    }

    /** The nodes that take new files, in the order of their ids. Those that are draining do so only to make up two machines. */
    private static List<Member> storing(Snapshot snapshot, Predicate<Member> isUsable) {
        List<Member> all = Member.allIn(snapshot);
        List<Member> storing =
                new ArrayList<>(all.stream().filter(Member::takesWork).toList());
        List<Member> draining = all.stream()
                .filter(member -> member.computes() && !member.takesWork())
                .sorted(comparing(member -> !isUsable.test(member)))
                .toList();
        for (Member member : draining) {
            if (machines(storing) < 2 && storing.stream().map(Member::machine).noneMatch(member.machine()::equals)) {
                storing.add(member);
            }
        }
        storing.sort(comparing(Member::id));
        return storing;
    }

    private static long machines(List<Member> members) {
        return members.stream().map(Member::machine).distinct().count();
    }
}
