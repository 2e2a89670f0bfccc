package dev.weft.cluster.rpc;

import java.time.Duration;

/**
 * Blocking calls between nodes; to make many at once, use a virtual thread for each. A call runs at most once and is
 * never resent. Calls do not queue behind one another, and keep no order. A node may call itself.
 */
public interface Rpc {
    /**
     * Answers one call. It runs on a virtual thread of its own, and may block. What it throws reaches the caller as a
     * {@link RemoteFailure}.
     */
    interface Handler<Q, R> {
        R handle(Q request) throws Exception;
    }

    /**
     * Serves an endpoint that takes or gives bytes. The request's buffer is on the heap, and the handler may keep it.
     */
    <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler);

    /**
     * Makes a call that takes or gives bytes. The request's buffer, heap or direct, keeps its position.
     *
     * @throws Unreachable if no answer came in time, so the handler may or may not have run
     * @throws RemoteFailure if the handler threw
     */
    <Q, R> RpcMessage<R> exchange(Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout);

    default <Q, R> void handle(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        handleWithBytes(endpoint, request -> RpcMessage.of(handler.handle(request.value())));
    }

    /** Makes a call without bytes; it fails as {@link #exchange} does. */
    default <Q, R> R call(Peer peer, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
        return exchange(peer, endpoint, RpcMessage.of(request), timeout).value();
    }
}
