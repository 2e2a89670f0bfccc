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
        Collections.shuffle(holders);
        var failure = new ClusterException("No node that holds file %s is up".formatted(file));
        for (Member holder : holders) {
            var result = new AtomicReference<T>();
            try {
                FanOut.run(List.of(holder), _ -> result.set(call.apply(holder)), () -> {
                    if (!cluster.membership().isAlive(holder.id())) {
                        throw new Unreachable(holder, "it is down", null);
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
