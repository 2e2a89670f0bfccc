package dev.weft.store.maintenance;

import com.google.common.collect.Iterables;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.FileRef;
import dev.weft.store.transfer.FileRefs;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Keeps each node's list of live files up to date. A node that has the previous round's list is sent the changes, and
 * any other the whole list.
 */
final class LiveListSender {
    private static final int FILES_PER_CALL = 100_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private record Sent(long stamp, List<Integer> groups) {}

    private final Rpc rpc;
    private final Reachability live;
    private final RandomGenerator random;
    private Map<String, Sent> lastRound = Map.of();
    private Map<String, Sent> thisRound = new ConcurrentHashMap<>();

    LiveListSender(Rpc rpc, Reachability live, RandomGenerator random) {
        this.rpc = rpc;
        this.live = live;
        this.random = random;
    }

    /** Begins a round. It must be called once for each update of the live files. */
    void nextRound() {
        lastRound = thisRound;
        thisRound = new ConcurrentHashMap<>();
    }

    /** Sends the list and then makes a call with its stamp. The node is in step only if that call succeeds too. */
    <R> R sendThen(Member node, List<Integer> groups, LongFunction<R> call) {
        Sent earlier = lastRound.get(node.id());
        List<Integer> known = earlier == null ? List.of() : earlier.groups();
        List<FileRef> added = new ArrayList<>();
        List<FileRef> removed = new ArrayList<>();
        Set<Integer> dropped = new TreeSet<>(known);
        for (int group : groups) {
            boolean inStep = dropped.remove(group);
            added.addAll(inStep ? live.lastChange(group).added() : live.files(group));
            removed.addAll(inStep ? live.lastChange(group).removed() : List.of());
        }
        long stamp = earlier == null ? SweepOrder.EMPTY_LIST : earlier.stamp();
        if (earlier == null || !dropped.isEmpty()) {
            stamp = edit(node, stamp, List.copyOf(dropped), List.of(), List.of());
        }
        for (List<FileRef> some : Iterables.partition(added, FILES_PER_CALL)) {
            stamp = edit(node, stamp, List.of(), some, List.of());
        }
        for (List<FileRef> some : Iterables.partition(removed, FILES_PER_CALL)) {
            stamp = edit(node, stamp, List.of(), List.of(), some);
        }
        R answer = call.apply(stamp);
        thisRound.put(node.id(), new Sent(stamp, groups));
        return answer;
    }

    private long edit(Member node, long fromStamp, List<Integer> dropped, List<FileRef> added, List<FileRef> removed) {
        // The stamp is random, so that the lists of two leaders cannot be mistaken for each other.
        long toStamp = random.nextLong() | 1;
        var files = ByteBuffer.allocate(FileRefs.sizeOf(added) + FileRefs.sizeOf(removed));
        FileRefs.write(added, files);
        FileRefs.write(removed, files);
        rpc.exchange(
                node,
                SweepOrder.EDIT,
                new RpcMessage<>(new SweepOrder.Edit(fromStamp, toStamp, dropped), files.flip()),
                TIMEOUT);
        return toStamp;
    }
}
