package dev.weft.training.version;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Has long work on a file done by a node that holds it. */
public final class HolderCalls {
    private HolderCalls() {}

    /** By any holder that will: one may be starting, or may go down and never answer. */
    public static <T> T onAny(ClusterNode cluster, Store store, FileRef file, Function<Member, T> call) {
        List<Member> holders = new ArrayList<>(store.holders(file));
        if (holders.isEmpty()) {
            throw new ClusterException("No node that holds file %s is up".formatted(file));
        }
        Collections.shuffle(holders);
        return onFirst(cluster, holders, call);
    }

    /** By the first of some nodes that will, whether it holds the file or must read it from another. */
    public static <T> T onFirst(ClusterNode cluster, List<Member> nodes, Function<Member, T> call) {
        var failure = new ClusterException("No node is up to do the work");
        for (Member node : nodes) {
            var result = new AtomicReference<T>();
            try {
                FanOut.run(List.of(node), _ -> result.set(call.apply(node)), () -> {
                    if (!cluster.membership().isAlive(node.id())) {
                        throw new Unreachable(node, "it is down", null);
                    }
                });
                return result.get();
            } catch (Unreachable e) {
                failure = e;
            }
        }
        throw failure;
    }
}
