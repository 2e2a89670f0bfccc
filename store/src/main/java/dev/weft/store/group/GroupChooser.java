package dev.weft.store.group;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.CatalogUnavailable;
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
import java.util.function.Supplier;

/**
 * Chooses the group for a new file, and records the group in the catalog if it is new. Three copies go to a planned
 * {@linkplain Triples triple}. Fewer go to a {@linkplain HomeGroups home group}, and so do three while no triple is usable.
 */
public final class GroupChooser {

    private static final String MISLAID_ADVICE =
            "Put the disks back, drop the tables and models that are lost, or add a machine";
    private static final int ATTEMPTS_MAX = 10;

    /** Keeps group ids short, since one is part of every file reference. */
    private static final int ID_MASK = (1 << 24) - 1;

    /** @param revision of the group's entry; its members refuse the file if they know of a later one */
    public record Choice(int group, long revision, List<Member> members) {}

    private record Plan(List<Member> usable, List<Entry> groups, HomeGroups homes) {}

    private record KnownTriples(Optional<Entry> plan, List<Entry> members, Triples triples) {}

    private record Place(int copies, List<Holder> holders) {
        boolean isOpenIn(CopyGroup group) {
            return group.copies() == copies
                    && !group.sealed()
                    && group.holders().size() == holders.size()
                    && group.holders().containsAll(holders);
        }
    }

    private final ClusterNode cluster;
    private final GroupView view;
    private final StandIns standIns;
    private final Map<Integer, Plan> lastPlanByCopies = new ConcurrentHashMap<>();
    private volatile Optional<KnownTriples> knownTriples = Optional.empty();

    /** The group that was last found open in each place. It spares most files a search through all groups. */
    private final Map<Place, Integer> lastOpen = new ConcurrentHashMap<>();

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
        Predicate<Member> isUsable = usableWithout(avoided);
        Snapshot snapshot = view.atLeast(0);
        for (int attempt = 0; attempt < ATTEMPTS_MAX; attempt++) {
            Optional<List<Member>> members = plannedTriple(snapshot, placement, salt, isUsable);
            if (members.isEmpty()) {
                if (attempt == 0 && machines(storing(snapshot, isUsable)) < placement.copies()) {
                    // Settle for fewer copies only after a fresh, linearizable read of the members.
                    snapshot = view.refresh();
                    continue;
                }
                members = homeGroup(snapshot, placement, salt, isUsable);
            }
            if (members.isEmpty()) {
                return Optional.empty();
            }
            Optional<Choice> choice = find(snapshot, members.get(), placement.copies());
            if (choice.isPresent()) {
                return choice;
            }
            snapshot = view.atLeast(register(snapshot, members.get(), placement.copies()));
        }
        return Optional.empty();
    }

    /** A sentence for the error of a write, if enough machines would take it but all are {@link StandIns}. */
    public Optional<String> whyTheRestWillNotDo(Set<String> avoided) {
        Snapshot snapshot = view.current();
        List<Member> storing = storing(snapshot, usableWithout(avoided));
        List<Member> usable = storing.stream().filter(usableWithout(avoided)).toList();
        if (machines(usable) < 2
                || !standIns.among(storing, snapshot)
                        .containsAll(usable.stream().map(Member::id).toList())) {
            return Optional.empty();
        }
        return Optional.of("The other machines started without the disks that hold some files. " + MISLAID_ADVICE);
    }

    private Predicate<Member> usableWithout(Set<String> avoided) {
        return member -> cluster.membership().isAlive(member.id()) && !avoided.contains(member.id());
    }

    /** Seals a group that a holder has found full, unless it has changed since it was chosen. */
    public void seal(Choice choice) {
        Snapshot snapshot = view.current();
        String key = CopyGroup.key(choice.group());
        Optional<CopyGroup> group = snapshot.get(key)
                .filter(entry -> entry.revision() == choice.revision())
                .map(entry -> entry.as(CopyGroup.class));
        // Pairs hold the versions of running jobs, which come and go, and whose commits should wait for nothing more.
        if (group.isEmpty() || group.get().copies() != TriplePlan.COPIES) {
            return;
        }
        Transaction sealing = Transaction.on(snapshot)
                .requireUnchanged(key)
                .put(key, group.get().seal(choice.revision()))
                .build();
        try {
            view.atLeast(cluster.catalog().commit(sealing).revision());
        } catch (CatalogUnavailable _) {
            // The file is safe all the same, and the writer of the next one will try again.
        }
    }

    private Optional<List<Member>> plannedTriple(
            Snapshot snapshot, CopyPlacement placement, long salt, Predicate<Member> isUsable) {
        if (placement.copies() != TriplePlan.COPIES) {
            return Optional.empty();
        }
        Triples triples = triples(snapshot);
        Predicate<Member> isWell = isUsable.and(member -> cluster.membership().isFitFor(Duty.NEW_FILES, member.id()));
        Supplier<Predicate<List<Member>>> reliable = Suppliers.memoize(() -> standIns.reliableIn(snapshot));
        Predicate<List<Member>> willDo =
                triple -> triple.stream().allMatch(isWell) && reliable.get().test(triple);
        return placement.key().isPresent()
                ? triples.forKey(placement.key().getAsLong(), willDo)
                : triples.forWriter(cluster.self().id(), salt, willDo);
    }

    private Triples triples(Snapshot snapshot) {
        Optional<Entry> plan = snapshot.get(TriplePlan.KEY);
        List<Entry> members = snapshot.scan(Member.PREFIX);
        Optional<KnownTriples> known = knownTriples.filter(
                last -> last.plan().equals(plan) && last.members().equals(members));
        if (known.isEmpty()) {
            known = Optional.of(
                    new KnownTriples(plan, members, TriplePlan.in(snapshot).among(Member.allIn(snapshot))));
            knownTriples = known;
            lastOpen.clear();
        }
        return known.get().triples();
    }

    private Optional<List<Member>> homeGroup(
            Snapshot snapshot, CopyPlacement placement, long salt, Predicate<Member> isUsable) {
        List<Member> storing = storing(snapshot, isUsable);
        List<Member> usable = storing.stream().filter(isUsable).toList();
        if (machines(usable) < copiesNeeded(placement, machines(storing))) {
            return Optional.empty();
        }
        List<Entry> groups = snapshot.scan(CopyGroup.PREFIX).stream()
                .filter(entry -> entry.as(CopyGroup.class).copies() == placement.copies())
                .toList();
        HomeGroups homes = homes(withoutTheSick(usable, placement.copies()), groups, placement.copies());
        List<Member> members = placement.key().isPresent()
                ? homes.forKey(placement.key().getAsLong())
                : homes.of(cluster.self().id()).orElseGet(() -> homes.forKey(salt));
        if (standIns.cameTogether(storing, snapshot)) {
            refuseIfDisksAreStillMislaid(isUsable);
            return Optional.empty();
        }
        Set<String> shaky = standIns.among(storing, snapshot);
        Predicate<Member> isSteady = member -> !shaky.contains(member.id());
        if (members.stream().noneMatch(isSteady) && storing.stream().anyMatch(isSteady)) {
            members = HomeGroups.withOneOf(
                    members,
                    cluster.self().id(),
                    usable.stream().filter(isSteady).toList());
            if (members.stream().noneMatch(isSteady)) {
                return Optional.empty();
            }
        }
        return Optional.of(withAFirstDisk(members, usable, placement, snapshot));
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
        return StandIns.areRare(onFirstDisks.size(), usable.size())
                ? group
                : HomeGroups.withOneOf(group, kept, onFirstDisks);
    }

    private void refuseIfDisksAreStillMislaid(Predicate<Member> isUsable) {
        Snapshot fresh = view.refresh();
        List<Member> storing = storing(fresh, isUsable);
        if (standIns.cameTogether(storing, fresh)) {
            throw new StoreException(
                    Reason.TOO_FEW_MACHINES,
                    "Nothing was written: %s started without the disks that hold some files, and no other machine can take a copy. %s"
                            .formatted(
                                    storing.stream()
                                            .map(Member::machine)
                                            .distinct()
                                            .sorted()
                                            .collect(joining(", ")),
                                    MISLAID_ADVICE));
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

    private Optional<Choice> find(Snapshot snapshot, List<Member> members, int copies) {
        var place = new Place(copies, members.stream().map(Holder::of).toList());
        Predicate<Entry> isOpen = entry -> place.isOpenIn(entry.as(CopyGroup.class));
        Optional<Choice> choice = Optional.ofNullable(lastOpen.get(place))
                .flatMap(id -> snapshot.get(CopyGroup.key(id)))
                .filter(isOpen)
                .or(() ->
                        snapshot.scan(CopyGroup.PREFIX).stream().filter(isOpen).findFirst())
                .map(entry -> new Choice(entry.as(CopyGroup.class).id(), entry.revision(), members));
        choice.ifPresent(found -> lastOpen.put(place, found.group()));
        return choice;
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
        if (copies == TriplePlan.COPIES && snapshot.get(TriplePlan.KEY).isEmpty()) {
            // A plan that is not recorded follows from the groups, and so would change with this one.
            transaction.requireAbsent(TriplePlan.KEY).put(TriplePlan.KEY, TriplePlan.in(snapshot));
        }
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
