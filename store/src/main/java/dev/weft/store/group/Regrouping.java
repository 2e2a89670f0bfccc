package dev.weft.store.group;

import static java.util.Comparator.comparing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.membership.Member;
import dev.weft.store.group.CopyGroup.Holder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which nodes should join and leave each copy group, as a pure function. It only marks holders and never drops
 * one, so no decision of this class can cost a copy.
 */
public final class Regrouping {
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Set<String> alive;
    private final Set<String> givenUp;
    private final Multiset<String> groupsHeld = HashMultiset.create();

    /** @param givenUp members that have been silent for longer than the grace period */
    public Regrouping(List<Member> members, Set<String> alive, Set<String> givenUp, List<CopyGroup> groups) {
        members.forEach(member -> this.members.put(member.id(), member));
        this.alive = alive;
        this.givenUp = givenUp;
        groups.forEach(group -> groupsHeld.addAll(group.nodes()));
    }

    /** The group as it should be. If all is well, that is equal to the given one. */
    public CopyGroup plan(CopyGroup group) {
        List<Holder> holders =
                new ArrayList<>(group.holders().stream().map(this::whereItIsNow).toList());
        List<Holder> staying = new ArrayList<>();
        List<Holder> fullFirst =
                holders.stream().sorted(comparing(Holder::joining)).toList();
        for (Holder holder : fullFirst) {
            if (staying.size() < group.copies() && isSound(holder) && fits(holder.machine(), staying)) {
                staying.add(holder);
            }
        }
        // Newcomers are of use only if there is someone to copy from.
        while (staying.size() < group.copies() && holders.stream().anyMatch(holder -> alive.contains(holder.node()))) {
            Optional<Holder> newcomer = recruit(holders, staying);
            if (newcomer.isEmpty()) {
                break;
            }
            holders.add(newcomer.get());
            staying.add(newcomer.get());
            groupsHeld.add(newcomer.get().node());
        }
        // With nobody to take their place, a silent member may yet return, and a draining one must not leave one copy.
        for (Holder holder : fullFirst) {
            Member member = members.get(holder.node());
            int needed = member == null ? 0 : member.takesWork() ? group.copies() : Math.min(2, group.copies());
            if (staying.size() < needed && fits(holder.machine(), staying)) {
                staying.add(holder);
            }
        }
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

    private boolean isSound(Holder holder) {
        Member member = members.get(holder.node());
        return member != null && member.takesWork() && !givenUp.contains(member.id());
    }

    /**
     * Chooses a new holder. It prefers another rack, then a new disk in a machine that the group already used, then the
     * node with the fewest groups.
     */
    private Optional<Holder> recruit(List<Holder> holders, List<Holder> staying) {
        List<String> racks = staying.stream()
                .map(holder -> members.get(holder.node()).rack())
                .toList();
        return members.values().stream()
                .filter(member -> member.takesWork() && alive.contains(member.id()))
                .filter(member -> fits(member.machine(), staying))
                .filter(member ->
                        holders.stream().noneMatch(holder -> holder.node().equals(member.id())))
                .min(comparing((Member member) -> racks.contains(member.rack()))
                        .thenComparing(member -> fits(member.machine(), holders))
                        .thenComparing(member -> groupsHeld.count(member.id())))
                .map(Holder::newcomer);
    }

    private static boolean fits(String machine, List<Holder> others) {
        return others.stream().noneMatch(other -> other.machine().equals(machine));
    }
}
