package dev.weft.store.maintenance;

import com.google.common.collect.Iterables;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.FileRef;
import dev.weft.store.lease.LeaseRecord;
import dev.weft.store.lease.NodeClaims;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** Asks the owners of leases what they still need, and ends the leases that nobody claims. */
final class LeaseCensus {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int LEASES_PER_TRANSACTION = 1_000;

    /**
     * @param roots the roots of the snapshot and of the pins that were reported
     * @param openLeases the numbers of all writers' leases in the snapshot, also of those that have just been ended
     * @param scratchLeases those of them whose files are never committed
     * @param complete whether everyone who may have pins has reported them
     */
    record Result(Set<FileRef> roots, Set<Long> openLeases, Set<Long> scratchLeases, boolean complete) {}

    private final ClusterNode cluster;
    private final Executor executor;
    private final StateTimers<String> silence;

    LeaseCensus(ClusterNode cluster, Executor executor, Duration grace) {
        this.cluster = cluster;
        this.executor = executor;
        this.silence = new StateTimers<>(cluster.clock(), grace);
    }

    /** Asks every owner about its leases in the snapshot, which must have been taken before this call. */
    Result take(Snapshot snapshot) {
        List<Entry> leases = snapshot.scan(LeaseRecord.PREFIX);
        Map<String, List<String>> keysByOwner = new TreeMap<>();
        for (Entry lease : leases) {
            keysByOwner
                    .computeIfAbsent(lease.as(LeaseRecord.class).owner(), _ -> new ArrayList<>())
                    .add(lease.key());
        }
        List<Member> owners = keysByOwner.keySet().stream()
                .filter(cluster.membership()::isAlive)
                .flatMap(owner -> Member.in(snapshot, owner).stream())
                .toList();
        Map<String, NodeClaims> claims = FanOut.ask(
                owners,
                Member::id,
                owner -> cluster.rpc()
                        .call(
                                owner,
                                NodeClaims.ASK,
                                new NodeClaims.Request(snapshot.revision(), keysByOwner.get(owner.id())),
                                TIMEOUT),
                executor);
        Set<String> givenUp = silence.overdue(keysByOwner.keySet().stream()
                .filter(owner -> !claims.containsKey(owner))
                .toList());
        Set<String> claimed = new HashSet<>();
        claims.values().forEach(answer -> claimed.addAll(answer.leases()));

        Set<Long> numbers = new HashSet<>();
        Set<Long> scratch = new HashSet<>();
        List<String> unwanted = new ArrayList<>();
        boolean complete = true;
        for (Entry lease : leases) {
            LeaseRecord record = lease.as(LeaseRecord.class);
            if (!record.pins()) {
                numbers.add(lease.revision());
            }
            if (record.scratch()) {
                scratch.add(lease.revision());
            }
            if (!claimed.contains(lease.key())) {
                String owner = record.owner();
                // Even pins that died with their process may have let the owner commit something since our snapshot.
                complete &= !record.pins();
                if (claims.containsKey(owner)
                        || givenUp.contains(owner)
                        || Member.in(snapshot, owner).isEmpty()) {
                    unwanted.add(lease.key());
                }
            }
        }
        end(snapshot, unwanted);

        Set<FileRef> roots = new HashSet<>();
        snapshot.scan("").forEach(entry -> entry.roots().forEach(root -> roots.add(FileRef.parse(root))));
        claims.values().forEach(answer -> answer.roots().forEach(root -> roots.add(FileRef.parse(root))));
        return new Result(roots, numbers, scratch, complete);
    }

    private void end(Snapshot snapshot, List<String> leases) {
        for (List<String> some : Iterables.partition(leases, LEASES_PER_TRANSACTION)) {
            Transaction.Builder transaction = Transaction.on(snapshot);
            some.forEach(transaction::delete);
            cluster.catalog().commit(transaction.build());
        }
    }
}
