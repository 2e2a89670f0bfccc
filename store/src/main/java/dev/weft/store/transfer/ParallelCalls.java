package dev.weft.store.transfer;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RpcException;
import io.airlift.log.Logger;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Calls many nodes at once. */
public record ParallelCalls(Executor executor) {
    private static final Logger log = Logger.get(ParallelCalls.class);

    /** The answers by node id, without the nodes that gave none. */
    public <R> Map<String, R> ask(Collection<Member> nodes, Function<Member, R> call) {
        Map<String, CompletableFuture<Optional<R>>> calls = new LinkedHashMap<>();
        nodes.forEach(node -> calls.put(node.id(), CompletableFuture.supplyAsync(() -> attempt(node, call), executor)));
        Map<String, R> answers = new LinkedHashMap<>();
        calls.forEach((node, pending) -> pending.join().ifPresent(answer -> answers.put(node, answer)));
        return answers;
    }

    private static <R> Optional<R> attempt(Member node, Function<Member, R> call) {
        try {
            return Optional.ofNullable(call.apply(node));
        } catch (RpcException e) {
            log.debug("No answer from %s: %s", node.id(), e.getMessage());
            return Optional.empty();
        }
    }
}
