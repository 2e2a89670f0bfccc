package dev.weft.store.group;

import static dev.weft.store.group.TriplePlan.COPIES;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.membership.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which groups of three copies move although they lack nothing, as a pure function. It folds groups that an outage
 * or a repair left elsewhere back onto the planned {@link Triples}, and moves groups between those to even out the nodes'
 * bytes. Like {@link Regrouping} it only marks holders, so none of its decisions can cost a copy.
 */
public final class GroupBalancer {
    /** What the last round of maintenance found. */
    public interface Facts {
        /** Only those of tables. A job's files come and go within minutes, and moves that followed them would never end. */
        long bytes(CopyGroup group);

        /** With those of jobs and models, which a move copies too. */
        long allBytes(CopyGroup group);

        /** Whether all of the group's holders have answered, and have all its files. */
        boolean isWhole(CopyGroup group);

        /** Whether the triple's nodes are all up and well, and files may depend on them alone. */
        boolean isUsable(List<Member> triple);

        long roomBytes(String node);
    }

    private static final int MOVES_PER_NODE_MAX = 4;

    /** Only a group so large that the mean load is less than this many of it may stay a stray, so such strays are few. */
    private static final int LARGE_GROUPS_PER_NODE_MAX = 4;

    /** Nodes that differ by less than this share of the mean are left alone. */
    private static final double TOLERANCE = 0.08;

    private final Triples triples;
    private final Facts facts;
    private final List<List<Member>> usable;
    private final Set<List<Member>> usableSet;

    /** The bytes that each node will have once all moves have ended. */
    private final Map<String, Long> loads = new HashMap<>();

    private final Map<String, Long> arriving = new HashMap<>();
    private final Multiset<String> movesUnderWay = HashMultiset.create();

    /** The groups that could move now, by their holders. */
    private final Map<Set<String>, List<CopyGroup>> movable = new LinkedHashMap<>();

    private final List<CopyGroup> moves = new ArrayList<>();
    private final long mean;
    private final long tolerance;
    private final long shedBytesMin;

    private GroupBalancer(Triples triples, List<CopyGroup> groups, GroupSize size, Facts facts) {
        this.triples = triples;
        this.facts = facts;
        usable = triples.all().stream().filter(facts::isUsable).toList();
        usableSet = new HashSet<>(usable);
        for (CopyGroup group : groups) {
            if (group.copies() == COPIES) {
                count(group);
                if (!group.moving()
                        && group.holders().size() == COPIES
                        && facts.bytes(group) > 0
                        && facts.isWhole(group)) {
                    movable.computeIfAbsent(Set.copyOf(group.nodes()), _ -> new ArrayList<>())
                            .add(group);
                }
            }
        }
        mean = (long) usable.stream()
                .flatMap(triple -> ids(triple).stream())
                .distinct()
                .mapToLong(this::load)
                .average()
                .orElse(0);
        tolerance = Math.max(size.bytesMin(), (long) (TOLERANCE * mean));
        shedBytesMin = size.bytesMin() / 2;
    }

    /** The groups that should begin to move, as they then are. */
    public static List<CopyGroup> moves(Triples triples, List<CopyGroup> groups, GroupSize size, Facts facts) {
        var balancer = new GroupBalancer(triples, groups, size, facts);
        balancer.foldStrays();
        balancer.evenOut();
        return balancer.moves;
    }

    private void foldStrays() {
        Map<Set<String>, List<CopyGroup>> strays = new LinkedHashMap<>(movable);
        triples.all().forEach(triple -> strays.remove(Set.copyOf(ids(triple))));
        List<List<Member>> lightest = lightest();
        for (CopyGroup group : strays.values().stream().flatMap(List::stream).toList()) {
            Optional<List<Member>> home = homeFor(group, lightest);
            if (home.isPresent()
                    && usableSet.contains(home.get())
                    && isFree(group.nodes())
                    && isFree(ids(home.get()))) {
                move(group, home.get());
                lightest = lightest();
            }
        }
    }

    /**
     * The triple that a stray reaches with one copy, even if it must wait for that: a missing node either returns, or is
     * replaced in the plan. Otherwise it is the nearest one that would not become too full, or else the lightest.
     */
    private Optional<List<Member>> homeFor(CopyGroup group, List<List<Member>> lightest) {
        List<String> from = group.nodes();
        long loadMax = mean + tolerance - facts.bytes(group);
        return candidates(from, lightest)
                .filter(triple -> usableSet.contains(triple)
                        ? hasRoom(triple, group)
                                && without(ids(triple), from).stream().allMatch(node -> load(node) <= loadMax)
                        : without(ids(triple), from).size() == 1)
                .min(comparingInt((List<Member> triple) ->
                                without(ids(triple), from).size())
                        .thenComparingLong(triple -> meanLoad(without(ids(triple), from))))
                .or(() -> lightest.stream()
                        .filter(triple -> hasRoom(triple, group) && !wouldOverload(triple, group))
                        .findFirst());
    }

    /** Whether a large group would make some node fuller than its holders are. No later move might be able to undo that. */
    private boolean wouldOverload(List<Member> triple, CopyGroup group) {
        long bytes = facts.bytes(group);
        long loadMax = group.nodes().stream().mapToLong(this::load).reduce(mean, Math::max) + tolerance - bytes;
        return bytes > mean / LARGE_GROUPS_PER_NODE_MAX
                && without(ids(triple), group.nodes()).stream().anyMatch(node -> load(node) > loadMax);
    }

    /** Each move lowers the sum of the squares of the loads, so no group goes to and fro. */
    private void evenOut() {
        for (boolean moved = true; moved; ) {
            moved = false;
            List<List<Member>> lightest = lightest();
            List<List<String>> fullestFirst = usable.stream()
                    .map(GroupBalancer::ids)
                    .sorted(comparingLong(triple -> -meanLoad(triple)))
                    .toList();
            for (List<String> from : fullestFirst) {
                if (isFree(from) && shed(from, lightest)) {
                    moved = true;
                    lightest = lightest();
                }
            }
        }
    }

    /** Moves one of the triple's groups down the steepest slope that is worth it, and returns whether there was one. */
    private boolean shed(List<String> from, List<List<Member>> lightest) {
        List<CopyGroup> groups = movable.getOrDefault(Set.copyOf(from), new ArrayList<>());
        List<List<Member>> steepestFirst = candidates(from, lightest)
                .filter(to -> usableSet.contains(to) && slope(from, to) > tolerance)
                .sorted(comparingLong(to -> -slope(from, to)))
                .toList();
        for (List<Member> to : steepestFirst) {
            long bytesMax = slope(from, to) * 3 / 4;
            Optional<CopyGroup> group = groups.stream()
                    .filter(each -> isWorthMoving(each) && facts.bytes(each) <= bytesMax && hasRoom(to, each))
                    .max(comparing(CopyGroup::sealed).thenComparingLong(facts::bytes));
            if (group.isPresent()) {
                // Rather than copy a group twice, wait until the best place is free.
                if (!isFree(ids(to))) {
                    return false;
                }
                groups.remove(group.get());
                move(group.get(), to);
                return true;
            }
        }
        return false;
    }

    /**
     * A tiny group evens nothing out. It is still open, so writers would replace it, and its successor would move in turn.
     * One that holds mostly a job's files waits until those are gone, since the leaver would keep them for a day.
     */
    private boolean isWorthMoving(CopyGroup group) {
        return facts.bytes(group) >= Math.max(shedBytesMin, facts.allBytes(group) / 2);
    }

    /** By how much the nodes that would give up a copy are fuller than those that would get one. */
    private long slope(List<String> from, List<Member> to) {
        return meanLoad(without(from, ids(to))) - meanLoad(without(ids(to), from));
    }

    private Stream<List<Member>> candidates(List<String> from, List<List<Member>> lightest) {
        return Stream.concat(from.stream().flatMap(node -> triples.of(node).stream()), lightest.stream());
    }

    /** The usable triple with the least bytes among those that have room to spare, if there is one. One that is free counts as a little lighter. */
    private List<List<Member>> lightest() {
        return usable.stream()
                .filter(triple -> triple.stream().allMatch(member -> spareBytes(member.id()) > tolerance))
                .min(comparingLong(triple -> meanLoad(ids(triple)) + (isFree(ids(triple)) ? 0 : 2 * tolerance)))
                .stream()
                .toList();
    }

    private boolean hasRoom(List<Member> triple, CopyGroup group) {
        return without(ids(triple), group.nodes()).stream().allMatch(node -> spareBytes(node) > facts.bytes(group));
    }

    /** A small disk keeps room for a quarter more than it has, and is not filled up to match the large ones. */
    private long spareBytes(String node) {
        return facts.roomBytes(node) - arriving.getOrDefault(node, 0L) - load(node) / 4;
    }

    private boolean isFree(List<String> nodes) {
        return nodes.stream().allMatch(node -> movesUnderWay.count(node) < MOVES_PER_NODE_MAX);
    }

    private void move(CopyGroup group, List<Member> to) {
        CopyGroup moving = group.boundFor(to);
        group.nodes().forEach(node -> loads.merge(node, -facts.bytes(group), Long::sum));
        count(moving);
        moves.add(moving);
    }

    private void count(CopyGroup group) {
        long bytes = facts.bytes(group);
        group.staying().forEach(holder -> {
            loads.merge(holder.node(), bytes, Long::sum);
            if (holder.joining()) {
                arriving.merge(holder.node(), bytes, Long::sum);
            }
        });
        if (group.moving()) {
            movesUnderWay.addAll(group.nodes());
        }
    }

    private long load(String node) {
        return loads.getOrDefault(node, 0L);
    }

    private long meanLoad(List<String> nodes) {
        return (long) nodes.stream().mapToLong(this::load).average().orElse(0);
    }

    private static List<String> without(List<String> nodes, List<String> others) {
        return nodes.stream().filter(node -> !others.contains(node)).toList();
    }

    private static List<String> ids(List<Member> members) {
        return members.stream().map(Member::id).toList();
    }
}
