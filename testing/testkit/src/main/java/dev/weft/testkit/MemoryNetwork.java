package dev.weft.testkit;

import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Dispatcher;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcFrame;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/**
 * Calls within one process, for tests and simulation. Messages are encoded and copied as on a wire, but a handler runs
 * on its caller's thread, and nothing times out.
 */
public final class MemoryNetwork {
    private final Map<Address, Port> ports = new ConcurrentHashMap<>();
    private volatile BiPredicate<String, String> delivers = (_, _) -> true;

    /** Gives a node its Rpc, and cuts off for good any earlier one at the address. */
    public Rpc attach(Peer self) {
        Port port = new Port(self);
        ports.put(self.address(), port);
        return port;
    }

    public void detach(Address address) {
        ports.remove(address);
    }

    /** Decides, from the ids of sender and receiver, whether each request and each response arrives. */
    public void deliverIf(BiPredicate<String, String> rule) {
        delivers = rule;
    }

    private final class Port implements Rpc {
        private final Peer self;
        private final Dispatcher dispatcher = new Dispatcher();

        Port(Peer self) {
            this.self = self;
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            dispatcher.register(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            Port callee = ports.get(peer.address());
            if (callee == null || !(peer.id().equals(Peer.ANYONE) || peer.id().equals(callee.self.id()))) {
                throw new Unreachable(peer, "it is down", null);
            }
            RpcFrame response = callee.dispatcher.answer(carry(Dispatcher.request(endpoint, request), callee, peer));
            return Dispatcher.result(peer, endpoint, callee.carry(response, this, peer));
        }

        private RpcFrame carry(RpcFrame frame, Port receiver, Peer called) {
            if (!isAttached() || !receiver.isAttached() || !delivers.test(self.id(), receiver.self.id())) {
                throw new Unreachable(called, "the message was lost", null);
            }
            ByteBuffer copy = ByteBuffer.allocate(frame.data().remaining())
                    .put(frame.data().duplicate());
            return new RpcFrame(frame.name(), frame.json(), copy.flip());
        }

        private boolean isAttached() {
            return ports.get(self.address()) == this;
        }
    }
}
