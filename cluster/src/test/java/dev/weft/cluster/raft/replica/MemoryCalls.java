package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.raft.replica.MemoryGateways.THREADS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Dispatcher;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcFrame;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** Calls that are passed in memory, and time out. */
final class MemoryCalls {
    private final Map<Address, Dispatcher> nodes = new ConcurrentHashMap<>();
    private final BiConsumer<Address, String> beforeCall;

    /** @param beforeCall gets the callee and the endpoint's name */
    MemoryCalls(BiConsumer<Address, String> beforeCall) {
        this.beforeCall = beforeCall;
    }

    Rpc node(Address address) {
        return new Node(address);
    }

    private final class Node implements Rpc {
        private final Dispatcher dispatcher = new Dispatcher();

        Node(Address address) {
            nodes.put(address, dispatcher);
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            dispatcher.register(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            RpcFrame response;
            try {
                response = CompletableFuture.supplyAsync(
                                () -> answer(peer, Dispatcher.request(endpoint, request)), THREADS)
                        .orTimeout(timeout.toNanos(), NANOSECONDS)
                        .join();
            } catch (CompletionException e) {
                throw new Unreachable(peer, "no answer", e);
            }
            return Dispatcher.result(peer, endpoint, response);
        }

        private RpcFrame answer(Peer peer, RpcFrame request) {
            beforeCall.accept(peer.address(), request.name());
            return Optional.ofNullable(nodes.get(peer.address())).orElseThrow().answer(request);
        }
    }
}
