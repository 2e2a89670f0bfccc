package dev.weft.store.group;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the nodes whose disks may be about to go. While some files are only on disks that have been replaced, those disks
 * may merely be mislaid, as when machines boot without their mounts. Putting them back takes away, at one stroke, all that
 * was written to the nodes that stood in for them.
 */
public final class StandIns {
    private static final int NODES_PER_FIRST_DISK_MAX = 3;

    private record Seats(List<Entry> members, Snapshot addresses, Set<String> displacers) {}

    private final ClusterNode cluster;
    private volatile Seats known = new Seats(List.of(), Snapshot.EMPTY, Set.of());

    public StandIns(ClusterNode cluster) {
        this.cluster = cluster;
    }

    /** The ids of the members that have replaced a disk, if any replaced disk is missed. */
    private Set<String> in(Snapshot snapshot) {
        return missingADisk(snapshot).findAny().isPresent() ? displacers(snapshot) : Set.of();
    }

    /**
     * Like {@link #in}, but if that has all the storing nodes, the one that has run on its disk the longest is left out, unless its
     * machine's disk is missed. No other can be trusted: its old disk may be mislaid too, and only not be missed since it held nothing.
     */
    public Set<String> among(List<Member> storing, Snapshot snapshot) {
        Set<String> all = in(snapshot);
        if (!storing.stream().map(Member::id).allMatch(all::contains)) {
            return all;
        }
        Set<String> bereft = machinesOfMissedDisks(snapshot);
        Snapshot addresses = seats(snapshot).addresses();
        return storing.stream()
                .filter(member -> !bereft.contains(member.machine()))
                .min(comparingLong(
                        member -> MembershipRules.seatedAt(addresses, member).orElse(Long.MAX_VALUE)))
                .<Set<String>>map(eldest -> Sets.difference(all, Set.of(eldest.id())))
                .orElse(all);
    }

    /**
     * Tells on which nodes a file may depend alone: those among which one has replaced no disk. Where such nodes have become
     * {@linkplain #areRare rare} any will do, unless a replaced disk is missed.
     */
    public Predicate<List<Member>> reliableIn(Snapshot snapshot) {
        Set<String> displacers = displacers(snapshot);
        Supplier<Boolean> anyWillDo = Suppliers.memoize(() -> {
            List<String> up = Member.allIn(snapshot).stream()
                    .filter(Member::takesWork)
                    .map(Member::id)
                    .filter(cluster.membership()::isAlive)
                    .toList();
            long onFirstDisks =
                    up.stream().filter(node -> !displacers.contains(node)).count();
            return areRare(onFirstDisks, up.size()) && in(snapshot).isEmpty();
        });
        return nodes -> !nodes.stream().map(Member::id).allMatch(displacers::contains) || anyWillDo.get();
    }

    /** Whether so few nodes have their first disks that they would get too many copies, if each group needed one. */
    static boolean areRare(long onFirstDisks, int nodes) {
        return onFirstDisks * NODES_PER_FIRST_DISK_MAX < nodes;
    }

    /** The ids of the members that have replaced a disk. Even one that nobody misses may be put back. */
    Set<String> displacers(Snapshot snapshot) {
        return seats(snapshot).displacers();
    }

    private Seats seats(Snapshot snapshot) {
        List<Entry> members = snapshot.scan(Member.PREFIX);
        Seats last = known;
        if (!last.members().equals(members)) {
            Snapshot addresses = cluster.catalog().snapshot(MembershipRules.ADDRESS_PREFIX);
            last = new Seats(members, addresses, MembershipRules.displacers(addresses));
            known = last;
        }
        return last;
    }

    /**
     * Whether the nodes all stand in for disks that went missing together, so that none has held a file yet. Disks that
     * were replaced one after another, with work going on in between, are taken to be gone.
     */
    boolean cameTogether(List<Member> nodes, Snapshot snapshot) {
        List<String> ids = nodes.stream().map(Member::id).toList();
        return in(snapshot).containsAll(ids)
                && snapshot.scan(CopyGroup.PREFIX, CopyGroup.class).stream()
                        .flatMap(group -> group.holders().stream())
                        .noneMatch(holder -> !holder.joining() && ids.contains(holder.node()));
    }

    /** The machines on which the disks that are missed were last seen. */
    private Set<String> machinesOfMissedDisks(Snapshot snapshot) {
        return missingADisk(snapshot)
                .flatMap(group -> group.holders().stream())
                .filter(holder -> Member.in(snapshot, holder.node()).isEmpty())
                .map(CopyGroup.Holder::machine)
                .collect(toSet());
    }

    /** The groups of which a holder has left the cluster, and no other is up to copy from. */
    private Stream<CopyGroup> missingADisk(Snapshot snapshot) {
        Set<String> members = Member.allIn(snapshot).stream().map(Member::id).collect(toSet());
        Set<String> up = members.stream().filter(cluster.membership()::isAlive).collect(toSet());
        return snapshot.scan(CopyGroup.PREFIX, CopyGroup.class).stream()
                .filter(group -> group.holders().stream().noneMatch(holder -> up.contains(holder.node())))
                .filter(group -> !members.containsAll(group.nodes()));
    }
}
