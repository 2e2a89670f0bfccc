package dev.weft.store.group;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.weft.cluster.membership.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Decides each node's home group, to which its new files go. This is a pure function of the usable nodes and the groups
 * that exist, so that writers agree without talking.
 *
 * <p>Nodes are split into disjoint groups, since the fewer distinct groups there are, the less likely it is that
 * several failed disks make up one. Existing groups are kept, oldest first. Nodes left over join the last group in a
 * ring, in which each writes to the next ones, so that every node still receives as much as it sends. Only where racks
 * differ in size does a node get more: a home that would lie in one rack borrows a node from another.
 */
public final class HomeGroups {
    private final Map<String, List<Member>> homes = new LinkedHashMap<>();

    /**
     * @param usable in the order of their ids, and not empty
     * @param existing oldest first
     */
    public HomeGroups(List<Member> usable, List<CopyGroup> existing, int copies) {
        int size = Math.min(copies, distinct(usable, Member::machine));
        Map<String, Member> free = new LinkedHashMap<>();
        usable.forEach(member -> free.put(member.id(), member));

        List<List<Member>> groups = new ArrayList<>();
        int racksMin = Math.min(Math.min(size, 2), distinct(usable, Member::rack));
        for (CopyGroup group : existing) {
            if (group.copies() == copies && !group.moving() && free.keySet().containsAll(group.nodes())) {
                List<Member> members = group.nodes().stream().map(free::get).toList();
                if (members.size() == size
                        && distinct(members, Member::machine) == size
                        && distinct(members, Member::rack) >= racksMin) {
                    groups.add(take(members, free));
                }
            }
        }
        while (distinct(List.copyOf(free.values()), Member::machine) >= size) {
            groups.add(take(pick(crowdedFirst(free), size), free));
        }
        groups.forEach(group -> group.forEach(member -> homes.put(member.id(), group)));
        if (!free.isEmpty()) {
            List<Member> last =
                    Collections.max(groups, comparing(group -> group.getLast().id()));
            formRing(last, free, size);
        }
        homes.replaceAll((node, home) -> distinct(home, Member::rack) >= racksMin
                ? home
                : withOneOf(
                        home,
                        node,
                        usable.stream()
                                .filter(other ->
                                        !other.rack().equals(home.getFirst().rack()))
                                .toList()));
    }

    /**
     * The node's home group, which includes it, or nothing if the node is not usable. Members are in the order of their
     * ids.
     */
    public Optional<List<Member>> of(String node) {
        return Optional.ofNullable(homes.get(node));
    }

    /** The group that scores highest for the key, so that a change to one group moves few other keys. */
    public List<Member> forKey(long key) {
        return Collections.max(homes.values(), Comparator.comparingLong(group -> hash(key, group)));
    }

    /**
     * Exchanges one member of a group for one of some outsiders, if any fits. The result spans racks if it can, and then
     * keeps the writer if it can.
     */
    static List<Member> withOneOf(List<Member> group, String writer, List<Member> outsiders) {
        List<List<Member>> options = new ArrayList<>();
        for (Member outsider : outsiders) {
            for (int place = 0; place < group.size(); place++) {
                List<Member> option = new ArrayList<>(group);
                option.set(place, outsider);
                options.add(byId(option));
            }
        }
        return options.stream()
                .filter(option -> distinct(option, Member::machine) == option.size())
                .max(comparing((List<Member> option) -> distinct(option, Member::rack) > 1)
                        .thenComparing(option -> option.stream().map(Member::id).anyMatch(writer::equals))
                        .thenComparingLong(option -> hash(0, option)))
                .orElse(group);
    }

    static long hash(long seed, List<Member> group) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(seed);
        group.forEach(member -> hasher.putUnencodedChars(member.id()));
        return hasher.hash().asLong();
    }

    private void formRing(List<Member> group, Map<String, Member> leftOver, int size) {
        List<Member> ring = new ArrayList<>(group);
        ring.addAll(leftOver.values());
        ring.sort(comparing(Member::id));
        for (int turn = 0; turn < ring.size(); turn++) {
            homes.put(ring.getFirst().id(), byId(pick(ring, size)));
            Collections.rotate(ring, -1);
        }
    }

    /**
     * Orders the free nodes by how many others share their rack and machine. Using up the fullest ones first leaves
     * partners elsewhere for the last nodes.
     */
    private static List<Member> crowdedFirst(Map<String, Member> free) {
        Map<String, Long> racks = free.values().stream().collect(groupingBy(Member::rack, counting()));
        Map<String, Long> machines = free.values().stream().collect(groupingBy(Member::machine, counting()));
        return free.values().stream()
                .sorted(Comparator.<Member>comparingLong(member -> -racks.get(member.rack()))
                        .thenComparingLong(member -> -machines.get(member.machine())))
                .toList();
    }

    /**
     * Picks a group: the first candidate, then the first ones on other racks, then the first ones on other machines.
     */
    private static List<Member> pick(List<Member> candidates, int size) {
        List<Member> picked = new ArrayList<>();
        for (boolean newRack : new boolean[] {true, false}) {
            for (Member candidate : candidates) {
                if (picked.size() < size
                        && picked.stream()
                                .noneMatch(other -> other.machine().equals(candidate.machine())
                                        || (newRack && other.rack().equals(candidate.rack())))) {
                    picked.add(candidate);
                }
            }
        }
        return picked;
    }

    private static List<Member> take(List<Member> group, Map<String, Member> free) {
        group.forEach(member -> free.remove(member.id()));
        return byId(group);
    }

    private static List<Member> byId(List<Member> members) {
        return members.stream().sorted(comparing(Member::id)).toList();
    }

    private static int distinct(List<Member> members, Function<Member, String> place) {
        return (int) members.stream().map(place).distinct().count();
    }
}
