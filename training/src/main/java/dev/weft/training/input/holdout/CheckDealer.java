package dev.weft.training.input.holdout;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.rpc.RemoteFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;

/** Deals the files of a check out to the nodes. A file is small beside the work of scoring it, so an even deal matters more than who holds it. */
final class CheckDealer {
    private static final int FILES_AT_ONCE = 512;

    /** A node takes a minute to find that it is full, so it is not asked at every check. */
    private static final Duration PASSED_OVER_FOR = Duration.ofMinutes(30);

    /** Other jobs or requests hold the memory that a node would score in. */
    static final class NodeIsFull extends ClusterException {
        NodeIsFull(RuntimeException refusal) {
            super(String.valueOf(refusal.getMessage()));
        }
    }

    private final Membership membership;
    private final Cache<String, RemoteFailure> refusals =
            CacheBuilder.newBuilder().expireAfterWrite(PASSED_OVER_FOR).build();

    CheckDealer(Membership membership) {
        this.membership = membership;
    }

    /** What a full node refuses goes to the others, among which the job's own have set memory aside. */
    <T> void deal(List<T> files, BiConsumer<Optional<Member>, T> score) {
        Queue<T> left = new ConcurrentLinkedQueue<>(files);
        while (!left.isEmpty()) {
            Iterator<Member> dealt = Iterators.cycle(nodesWithRoom());
            List<Runnable> calls = new ArrayList<>();
            while (!left.isEmpty() && calls.size() < FILES_AT_ONCE) {
                T file = left.remove();
                Optional<Member> scorer = Optional.ofNullable(Iterators.getNext(dealt, null));
                calls.add(() -> {
                    try {
                        score.accept(scorer, file);
                    } catch (RemoteFailure e) {
                        if (!e.is(NodeIsFull.class) || scorer.isEmpty()) {
                            throw e;
                        }
                        refusals.put(scorer.get().id(), e);
                        left.add(file);
                    }
                });
            }
            FanOut.run(calls, Runnable::run);
        }
    }

    private List<Member> nodesWithRoom() {
        List<Member> nodes = scoringNodes(membership);
        Map<String, RemoteFailure> full = Map.copyOf(refusals.asMap());
        List<Member> others =
                nodes.stream().filter(node -> !full.containsKey(node.id())).toList();
        if (others.isEmpty() && !nodes.isEmpty()) {
            refusals.invalidateAll();
            throw Objects.requireNonNull(full.get(nodes.getFirst().id()));
        }
        return others;
    }

    /** A check lasts as long as its slowest file, and a job's commits wait for it. */
    static List<Member> scoringNodes(Membership membership) {
        return membership.preferFitFor(
                Duty.QUERIES,
                membership.alive().stream().filter(Member::computes).toList());
    }
}
