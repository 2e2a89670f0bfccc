package dev.weft.store.group;

import static java.util.Comparator.comparing;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.weft.cluster.membership.Member;
import dev.weft.store.group.CopyGroup.Holder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which nodes should join and leave each copy group, as a pure function. It only marks holders and never drops
 * one, so no decision of this class can cost a copy.
 */
public final class Regrouping {
    /** What the live nodes say of their disks. */
    public interface Disks {
        /** Whether the node takes files, and has room for all of this group's. */
        boolean hasRoom(String node, CopyGroup group);

        /** Whether, for the grace period, the holder's disk has failed, or it could not make the copies that it lacks. */
        boolean hasFailed(String node, CopyGroup group);

        /** Whether the node is among the {@link StandIns}, and so must not push out a holder that is not. */
        boolean standsIn(String node);

        /** Whether the node should be recruited only if no other is as safe a place. */
        default boolean isSick(String node) {
            return false;
        }

        /** Whether the node has lately failed to fetch, so that no sound holder should give way to it. */
        default boolean isSpared(String node) {
            return false;
        }
    }

    /** The groups that stay on the same nodes share their repair among so many newcomers, since each makes a further triple. */
    private static final int NEWCOMERS_MAX = 4;

    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Map<String, List<Member>> recruitableByRack = new HashMap<>();
    private final Set<String> alive;
    private final Set<String> givenUp;
    private final Disks disks;
    private final Multiset<String> groupsHeld = HashMultiset.create();
    private final Multiset<String> groupsJoined = HashMultiset.create();

    /** For the full holders that stay in some group, the nodes that are joining them. */
    private final SetMultimap<Set<String>, String> newcomers = HashMultimap.create();

    /** @param givenUp members that have been silent for longer than the grace period */
    public Regrouping(
            List<Member> members, Set<String> alive, Set<String> givenUp, Disks disks, List<CopyGroup> groups) {
        members.forEach(member -> this.members.put(member.id(), member));
        this.alive = alive;
        this.givenUp = givenUp;
        this.disks = disks;
        members.stream()
                .filter(member -> member.takesWork() && alive.contains(member.id()))
                .forEach(member -> recruitableByRack
                        .computeIfAbsent(member.rack(), _ -> new ArrayList<>())
                        .add(member));
        for (CopyGroup group : groups) {
            groupsHeld.addAll(group.nodes());
            group.staying()
                    .filter(Holder::joining)
                    .forEach(holder -> countJoining(holder, group.staying().toList()));
        }
    }

    /** The group as it should be. If all is well, that is equal to the given one. */
    public CopyGroup plan(CopyGroup group) {
        List<Holder> holders =
                new ArrayList<>(group.holders().stream().map(this::whereItIsNow).toList());
        List<Holder> staying = new ArrayList<>();
        // A move for the sake of balance goes on only while its whole target is sound. Otherwise the leavers stay.
        boolean keepsItsCourse = group.balancing()
                && group.staying().allMatch(holder -> isSound(holder, group))
                && !group.staying().allMatch(holder -> disks.standsIn(holder.node()));
        List<Holder> fullFirst = holders.stream()
                .sorted(comparing((Holder holder) -> keepsItsCourse && holder.leaving())
                        .thenComparing(Holder::joining)
                        .thenComparing(holder -> disks.standsIn(holder.node())))
                .toList();
        for (Holder holder : fullFirst) {
            if (staying.size() < group.copies()
                    && isSound(holder, group)
                    && fits(holder.machine(), staying)
                    && !shouldYieldToAnotherRack(holder, group, staying)) {
                staying.add(holder);
            }
        }
        // Newcomers are of use only if there is someone to copy from.
        while (staying.size() < group.copies() && holders.stream().anyMatch(holder -> alive.contains(holder.node()))) {
            Optional<Holder> newcomer = recruit(group, holders, staying);
            if (newcomer.isEmpty()) {
                break;
            }
            countJoining(newcomer.get(), staying);
            holders.add(newcomer.get());
            staying.add(newcomer.get());
            groupsHeld.add(newcomer.get().node());
        }
        keepUnreplaced(group, fullFirst, staying);
        return group.with(holders.stream()
                .map(holder -> holder.leaving(!staying.contains(holder)))
                .toList());
    }

    /** Updates a holder's machine, since a disk may be moved to another machine, even to that of its partner. */
    private Holder whereItIsNow(Holder holder) {
        Member member = members.get(holder.node());
        return member == null
                ? holder
                : new Holder(holder.node(), member.machine(), holder.joining(), holder.leaving());
    }

    /** Lets holders stay whose place nobody can take. One that is silent or failing may yet recover. A drain costs no copy, and a forced one leaves two. */
    private void keepUnreplaced(CopyGroup group, List<Holder> holders, List<Holder> staying) {
        int copiesMin = Math.min(2, group.copies());
        // A node that is to give up its copies would otherwise wait for some that such a holder cannot make.
        boolean moveCanEnd = staying.size() >= copiesMin
                && holders.stream()
                        .anyMatch(
                                holder -> isDraining(holder) || (isSound(holder, group) && !staying.contains(holder)));
        for (Holder holder : holders) {
            if (drainsUnforced(holder) && staying.size() < group.copies() && fits(holder.machine(), staying)) {
                staying.add(holder);
            }
        }
        for (Holder holder : holders) {
            int wanted = isDraining(holder) || (moveCanEnd && !isSound(holder, group)) ? copiesMin : group.copies();
            if (members.containsKey(holder.node()) && staying.size() < wanted && fits(holder.machine(), staying)) {
                staying.add(holder);
            }
        }
        // Two disks in one machine are still better than one.
        for (Holder holder : holders) {
            if (staying.size() < group.copies()
                    && isSound(holder, group)
                    && !holder.joining()
                    && !staying.contains(holder)) {
                staying.add(holder);
            }
        }
    }

    private boolean isSound(Holder holder, CopyGroup group) {
        Member member = members.get(holder.node());
        return member != null
                && member.takesWork()
                && !givenUp.contains(member.id())
                && !disks.hasFailed(member.id(), group);
    }

    private boolean isDraining(Holder holder) {
        Member member = members.get(holder.node());
        return member != null && !member.takesWork();
    }

    private boolean drainsUnforced(Holder holder) {
        Member member = members.get(holder.node());
        return member != null && member.state() == Member.State.DRAINING;
    }

    /** Whether the holder would take the last place of a group that is all in one rack, though a node elsewhere could have it. */
    private boolean shouldYieldToAnotherRack(Holder holder, CopyGroup group, List<Holder> staying) {
        String rack = rackOf(holder);
        if (staying.isEmpty()
                || staying.size() < group.copies() - 1
                || !staying.stream().map(this::rackOf).allMatch(rack::equals)) {
            return false;
        }
        Stream<Member> holding =
                group.holders().stream().filter(other -> isSound(other, group)).map(other -> members.get(other.node()));
        Stream<Member> inOtherRacks = recruitableByRack.entrySet().stream()
                .filter(other -> !other.getKey().equals(rack))
                .flatMap(other -> other.getValue().stream())
                .filter(other -> !disks.isSpared(other.id()));
        return Stream.concat(holding, outsiders(group, inOtherRacks))
                .anyMatch(other -> !other.rack().equals(rack) && fits(other.machine(), staying));
    }

    private String rackOf(Holder holder) {
        return members.get(holder.node()).rack();
    }

    /** Those of the nodes that could join the group. */
    private Stream<Member> outsiders(CopyGroup group, Stream<Member> nodes) {
        List<String> holding = group.nodes();
        return nodes.filter(member -> member.takesWork() && alive.contains(member.id()))
                .filter(member -> !holding.contains(member.id()) && disks.hasRoom(member.id(), group));
    }

    /**
     * Chooses a new holder. It prefers another rack, then the node that is joining the fewest groups, so that many share a
     * repair, then a new disk in a machine that the group already used, then the node with the fewest groups.
     */
    private Optional<Holder> recruit(CopyGroup group, List<Holder> holders, List<Holder> staying) {
        List<String> racks = staying.stream().map(this::rackOf).toList();
        Set<String> chosen = newcomers.get(fullHolders(staying));
        boolean enoughChosen = chosen.size() >= NEWCOMERS_MAX;
        return outsiders(group, members.values().stream())
                .filter(member -> fits(member.machine(), staying))
                .min(comparing((Member member) -> racks.contains(member.rack()))
                        .thenComparing(member -> disks.isSick(member.id()))
                        .thenComparing(member -> enoughChosen && !chosen.contains(member.id()))
                        .thenComparing(member -> groupsJoined.count(member.id()))
                        .thenComparing(member -> fits(member.machine(), holders))
                        .thenComparing(member -> groupsHeld.count(member.id())))
                .map(Holder::newcomer);
    }

    private void countJoining(Holder newcomer, List<Holder> staying) {
        groupsJoined.add(newcomer.node());
        newcomers.put(fullHolders(staying), newcomer.node());
    }

    private static Set<String> fullHolders(List<Holder> holders) {
        return Set.copyOf(holders.stream()
                .filter(holder -> !holder.joining())
                .map(Holder::node)
                .toList());
    }

    private static boolean fits(String machine, List<Holder> others) {
        return others.stream().noneMatch(other -> other.machine().equals(machine));
    }
}
