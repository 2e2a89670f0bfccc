package dev.weft.store.group;

import static dev.weft.store.group.TriplePlan.COPIES;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.weft.cluster.membership.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The triples of a {@link TriplePlan}, ready for use. Each is on three machines, and in more than one rack if there is
 * more than one. Where machines or racks differ too much in size for that, a triple borrows a node, which then gets more.
 */
public final class Triples {
    private final List<List<Member>> all;
    private final ListMultimap<String, List<Member>> byNode = ArrayListMultimap.create();
    private final Map<Integer, List<List<Member>>> dealingOrders = new ConcurrentHashMap<>();

    Triples(List<Member> nodes, List<List<String>> planned) {
        Map<String, Member> byId = Maps.uniqueIndex(nodes, Member::id);
        boolean severalRacks = nodes.stream().map(Member::rack).distinct().count() > 1;
        Multiset<Member> uses = HashMultiset.create();
        Set<List<Member>> triples = new LinkedHashSet<>();
        for (List<String> ids : planned) {
            List<Member> triple = new ArrayList<>();
            fill(triple, ids.stream().map(byId::get).sorted(comparingInt(uses::count)), severalRacks);
            if (triple.size() < COPIES) {
                fill(triple, nodes.stream().sorted(comparingInt(uses::count)), severalRacks);
            }
            triple.sort(comparing(Member::id));
            if (triple.size() == COPIES && triples.add(List.copyOf(triple))) {
                uses.addAll(triple);
            }
        }
        all = List.copyOf(triples);
        all.forEach(triple -> triple.forEach(member -> byNode.put(member.id(), triple)));
    }

    /** The members of each are in the order of their ids. */
    public List<List<Member>> all() {
        return all;
    }

    public List<List<Member>> of(String node) {
        return Collections.unmodifiableList(byNode.get(node));
    }

    /** A usable triple that has the writer, or else any usable one. */
    public Optional<List<Member>> forWriter(String writer, long salt, Predicate<List<Member>> isUsable) {
        return firstUsable(of(writer), salt, isUsable).or(() -> firstUsable(all, salt, isUsable));
    }

    /** The key's upper half says where dealing begins, and its lower half whose turn it is. A triple that is not usable passes. */
    public Optional<List<Member>> forKey(long key, Predicate<List<Member>> isUsable) {
        if (all.isEmpty()) {
            return Optional.empty();
        }
        int first = Math.floorMod(key >> Integer.SIZE, all.size());
        return firstUsable(dealingOrders.computeIfAbsent(first, this::dealingOrder), key & 0xFFFF_FFFFL, isUsable);
    }

    /** All triples, in an order that comes to each node as seldom as it can, however early the dealing stops. */
    private List<List<Member>> dealingOrder(int first) {
        List<List<Member>> left = new ArrayList<>(all);
        Collections.rotate(left, -first);
        List<List<Member>> order = new ArrayList<>();
        Multiset<String> turns = HashMultiset.create();
        for (int allowed = 0; !left.isEmpty(); allowed++) {
            List<List<Member>> passed = new ArrayList<>();
            for (List<Member> triple : left) {
                if (triple.stream().mapToInt(member -> turns.count(member.id())).sum() <= allowed
                        && triple.stream().allMatch(atMost(turns, Math.ceilDiv(allowed, COPIES)))) {
                    order.add(triple);
                    triple.forEach(member -> turns.add(member.id()));
                } else {
                    passed.add(triple);
                }
            }
            left = passed;
        }
        return List.copyOf(order);
    }

    private static void fill(List<Member> triple, Stream<Member> candidates, boolean severalRacks) {
        candidates.forEachOrdered(node -> {
            boolean sharesAMachine = triple.stream().map(Member::machine).anyMatch(node.machine()::equals);
            boolean endsInOneRack = triple.size() == COPIES - 1
                    && triple.stream().map(Member::rack).allMatch(node.rack()::equals);
            if (triple.size() < COPIES && !sharesAMachine && !(severalRacks && endsInOneRack)) {
                triple.add(node);
            }
        });
    }

    private static Predicate<Member> atMost(Multiset<String> turns, int turnsMax) {
        return member -> turns.count(member.id()) <= turnsMax;
    }

    private static Optional<List<Member>> firstUsable(
            List<List<Member>> triples, long from, Predicate<List<Member>> isUsable) {
        return IntStream.range(0, triples.size())
                .mapToObj(step -> triples.get((Math.floorMod(from, triples.size()) + step) % triples.size()))
                .filter(isUsable)
                .findFirst();
    }
}
