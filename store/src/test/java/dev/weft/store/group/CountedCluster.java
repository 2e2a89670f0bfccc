package dev.weft.store.group;

import com.google.common.collect.Lists;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.store.disk.FilesByGroup.Amount;
import dev.weft.store.group.CopyGroup.Holder;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** A cluster whose tables are placed, sealed, repaired and balanced by the real rules, but whose bytes are only counted. */
final class CountedCluster implements Regrouping.Disks, GroupBalancer.Facts {
    static final long GB = 1_000_000_000;

    final Set<String> down = new HashSet<>();
    final Map<String, Long> diskBytes = new HashMap<>();

    /** What each group holds of jobs' files, beside the tables'. */
    long jobBytesPerGroup;

    /** The bytes that the balancer has had copied. */
    long balancedBytes;

    private final Random random;
    private final int racks;
    private final Map<String, Member> members = new TreeMap<>();
    private final Map<Integer, CopyGroup> groups = new LinkedHashMap<>();
    private final Map<Integer, Long> groupBytes = new HashMap<>();
    private final Map<String, Long> nodeBytes = new HashMap<>();
    private final Map<Set<String>, NavigableMap<Integer, CopyGroup>> openGroups = new HashMap<>();
    private TriplePlan plan = new TriplePlan(List.of(), List.of());
    private Triples triples;

    CountedCluster(int nodes, int racks, long seed) {
        this.random = new Random(seed);
        this.racks = racks;
        grow(nodes);
    }

    List<Member> members() {
        return List.copyOf(members.values());
    }

    Member anyMember() {
        return members().get(random.nextInt(members.size()));
    }

    void grow(int nodes) {
        for (int added = 0; added < nodes; added++) {
            add("m" + members.size(), "r" + members.size() % racks);
        }
        revisePlan();
    }

    void replaceDisk(Member lost) {
        members.remove(lost.id());
        down.remove(lost.id());
        add(lost.machine(), lost.rack());
        revisePlan();
    }

    /** Every node that is up writes one file, of this size on average. */
    void writeEverywhere(long meanBytes) {
        for (String writer : members.keySet()) {
            if (!down.contains(writer)) {
                write(
                        triples.forWriter(writer, random.nextLong(), this::isUsable)
                                .orElseThrow(),
                        random.nextLong(2 * meanBytes));
            }
        }
    }

    void writeByKey(long key, long bytes) {
        write(triples.forKey(key, this::isUsable).orElseThrow(), bytes);
    }

    /** Puts each node in one group of this size, whatever the plan says, as data formats 1 and 2 have it. */
    void writeOnDisjointTriples(long bytes) {
        Lists.partition(members(), TriplePlan.COPIES).forEach(triple -> write(triple, bytes));
    }

    /** Gives up the nodes that are down, and returns how many bytes each newcomer fetches. */
    Map<String, Long> repair() {
        Set<String> up = new HashSet<>(members.keySet());
        up.removeAll(down);
        List<CopyGroup> before = List.copyOf(groups.values());
        var regrouping = new Regrouping(members(), up, down, this, before);
        return settle(before.stream()
                .filter(group -> !Collections.disjoint(group.nodes(), down))
                .map(regrouping::plan)
                .toList());
    }

    /** Carries out the balancer's moves until it has no more. */
    void balance() {
        for (int round = 0; round < 1_000; round++) {
            List<CopyGroup> moves = GroupBalancer.moves(triples, List.copyOf(groups.values()), GroupSize.USUAL, this);
            if (moves.isEmpty()) {
                return;
            }
            balancedBytes +=
                    settle(moves).values().stream().mapToLong(Long::longValue).sum();
        }
        throw new AssertionError("The balancer does not come to rest");
    }

    void reopenSmallGroups() {
        for (CopyGroup group : List.copyOf(groups.values())) {
            if (group.sealed()
                    && group.nodes().stream()
                            .allMatch(node -> GroupSize.USUAL.hasRoomAgain(amountIn(group), amountOn(node)))) {
                put(group.reopened());
            }
        }
    }

    long bytesOn(String node) {
        return nodeBytes.getOrDefault(node, 0L);
    }

    double fullestOverMean() {
        LongSummaryStatistics held =
                members.keySet().stream().mapToLong(this::bytesOn).summaryStatistics();
        return held.getMax() / held.getAverage();
    }

    int groupCount() {
        return groups.size();
    }

    long triplesInUse() {
        return groups.values().stream()
                .map(group -> Set.copyOf(group.nodes()))
                .distinct()
                .count();
    }

    /** An upper bound: the sum, over the triples, of the chance that the lost disks include it. */
    double chanceOfLoss(int disks) {
        double nodes = members.size();
        return triplesInUse() * (disks / nodes) * ((disks - 1) / (nodes - 1)) * ((disks - 2) / (nodes - 2));
    }

    @Override
    public long allBytes(CopyGroup group) {
        return bytes(group) + jobBytesPerGroup;
    }

    @Override
    public long bytes(CopyGroup group) {
        return groupBytes.getOrDefault(group.id(), 0L);
    }

    @Override
    public boolean isWhole(CopyGroup group) {
        return Collections.disjoint(group.nodes(), down);
    }

    @Override
    public boolean isUsable(List<Member> triple) {
        return triple.stream().map(Member::id).noneMatch(down::contains);
    }

    @Override
    public long roomBytes(String node) {
        return diskBytes.getOrDefault(node, 4_000 * GB) - bytesOn(node);
    }

    @Override
    public boolean hasRoom(String node, CopyGroup group) {
        return roomBytes(node) > bytes(group);
    }

    @Override
    public boolean hasFailed(String node, CopyGroup group) {
        return false;
    }

    @Override
    public boolean standsIn(String node) {
        return false;
    }

    private void add(String machine, String rack) {
        String id = Long.toHexString(random.nextLong());
        members.put(id, new Member(id, new Address(machine, 1), machine, rack, false, true, 4, 1, Member.State.ACTIVE));
    }

    private void revisePlan() {
        plan = plan.revisedFor(members());
        triples = plan.among(members());
    }

    private void write(List<Member> triple, long bytes) {
        var fresh = new CopyGroup(
                groups.size(),
                TriplePlan.COPIES,
                triple.stream().map(Holder::of).toList());
        NavigableMap<Integer, CopyGroup> open = openBeside(fresh);
        if (open.isEmpty()) {
            put(fresh);
        }
        CopyGroup group = open.firstEntry().getValue();
        groupBytes.merge(group.id(), bytes, Long::sum);
        group.nodes().forEach(node -> nodeBytes.merge(node, bytes, Long::sum));
        if (group.nodes().stream().anyMatch(node -> GroupSize.USUAL.isFull(amountIn(group), amountOn(node)))) {
            put(group.seal(1));
        }
    }

    private Map<String, Long> settle(List<CopyGroup> moving) {
        Map<String, Long> fetched = new HashMap<>();
        for (CopyGroup group : moving) {
            groups.get(group.id()).nodes().forEach(node -> nodeBytes.merge(node, -bytes(group), Long::sum));
            group.staying().forEach(holder -> nodeBytes.merge(holder.node(), bytes(group), Long::sum));
            group.staying()
                    .filter(Holder::joining)
                    .forEach(holder -> fetched.merge(holder.node(), bytes(group), Long::sum));
            put(group.settled());
        }
        return fetched;
    }

    private void put(CopyGroup group) {
        CopyGroup before = groups.put(group.id(), group);
        if (before != null) {
            openBeside(before).remove(group.id());
        }
        if (!group.sealed()) {
            openBeside(group).put(group.id(), group);
        }
    }

    private NavigableMap<Integer, CopyGroup> openBeside(CopyGroup group) {
        return openGroups.computeIfAbsent(Set.copyOf(group.nodes()), _ -> new TreeMap<>());
    }

    private Amount amountIn(CopyGroup group) {
        return new Amount(0, bytes(group));
    }

    private Amount amountOn(String node) {
        return new Amount(0, bytesOn(node));
    }
}
