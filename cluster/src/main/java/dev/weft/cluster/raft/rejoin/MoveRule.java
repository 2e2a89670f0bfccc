package dev.weft.cluster.raft.rejoin;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Set;

/**
 * Decides what {@code weft recover} does when most of several gateways have new addresses, so that the voters whom their
 * logs name can elect nobody. The gateway with the newest log names the new voters in it. The others cannot vote by their
 * own logs, so they then set those aside, and are filled afresh.
 *
 * <p>Every new gateway must answer, and no other. None of them can take an entry meanwhile, so all agree on the newest log.
 * It has every commit if a majority of the old disks, all sound, took part in the choice. Otherwise the operator is asked.
 */
public final class MoveRule {
    private MoveRule() {}

    /** @param all what this gateway and the others say, at the new addresses and at the old */
    public static boolean namesNewVoters(Address self, Set<Address> gateways, List<ReplicaStatus> all) {
        ReplicaStatus newest = newest(all);
        return haveMoved(gateways, all)
                && newest.address().equals(self)
                && !(newest.partWay() && ReplicaStatus.shouldGoBack(all));
    }

    /** Whether the gateways have moved, and the newest log that has come with them may lack a confirmed change. */
    public static boolean mayLoseCommits(Set<Address> gateways, List<ReplicaStatus> all) {
        ReplicaStatus newest = newest(all);
        long oldDisks = all.stream()
                .filter(one -> !one.blank() && one.voters().equals(newest.voters()))
                .map(ReplicaStatus::address)
                .distinct()
                .count();
        return haveMoved(gateways, all)
                && (oldDisks <= gateways.size() / 2
                        || all.stream()
                                .anyMatch(one -> one.partWay() || !newest.last().reaches(one.confirmed())));
    }

    private static boolean haveMoved(Set<Address> gateways, List<ReplicaStatus> all) {
        Set<Address> old = newest(all).voters();
        return areAllWaiting(gateways, all)
                && old.size() == gateways.size()
                && gateways.stream().filter(old::contains).count() <= old.size() / 2;
    }

    public static boolean setsLogAside(ReplicaStatus self, Set<Address> gateways, List<ReplicaStatus> all) {
        ReplicaStatus newest = newest(all);
        return !self.voters().contains(self.address())
                && areOneCluster(all)
                && all.stream().noneMatch(ReplicaStatus::leader)
                && newest.voters().equals(gateways)
                && Lineage.startOf(newest.last().term()) > self.last().term();
    }

    private static boolean areAllWaiting(Set<Address> gateways, List<ReplicaStatus> all) {
        return all.stream().map(ReplicaStatus::address).collect(toSet()).equals(gateways)
                && all.stream().noneMatch(ReplicaStatus::caughtUp)
                && areOneCluster(all);
    }

    private static boolean areOneCluster(List<ReplicaStatus> all) {
        return all.stream()
                        .map(ReplicaStatus::clusterId)
                        .filter(id -> !id.isEmpty())
                        .distinct()
                        .count()
                == 1;
    }

    private static ReplicaStatus newest(List<ReplicaStatus> all) {
        return all.stream()
                .max(comparing(ReplicaStatus::last)
                        .thenComparing(one -> one.address().toString()))
                .orElseThrow();
    }
}
