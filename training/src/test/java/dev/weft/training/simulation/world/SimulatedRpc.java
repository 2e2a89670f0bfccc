package dev.weft.training.simulation.world;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** One process's calls. They are encoded as on a wire, and a handler may run long after its caller has given up. */
final class SimulatedRpc implements Rpc {
    private record Message(byte[] json, ByteBuffer data, RpcException failure) {
        static Message of(RpcMessage<?> message) {
            ByteBuffer copy = ByteBuffer.allocate(message.data().remaining())
                    .put(message.data().slice());
            return new Message(Json.toBytes(message.value()), copy.flip(), null);
        }

        static Message failed(RpcException failure) {
            return new Message(new byte[0], ByteBuffer.allocate(0), failure);
        }

        <T> RpcMessage<T> as(Class<T> type) {
            if (failure != null) {
                throw failure;
            }
            return new RpcMessage<>(Json.read(json, type), data.duplicate());
        }
    }

    private final World world;
    private final Server self;
    private final Map<String, Handler<Message, Message>> handlers = new HashMap<>();

    SimulatedRpc(World world, Server self) {
        this.world = world;
        this.self = self;
    }

    @Override
    public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
        handlers.put(endpoint.name(), request -> Message.of(handler.handle(request.as(endpoint.requestType()))));
    }

    @Override
    public <Q, R> RpcMessage<R> exchange(Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
        if (world.scheduler.isInterrupted()) {
            throw new Unreachable(peer, "the call was interrupted", null);
        }
        var call = new Call(peer, endpoint.name(), Message.of(request));
        long sentAt = world.now();
        String calleeId = call.callee.id;
        self.traffic.begin(call.callee);
        call.send();
        if (endpoint.name().startsWith("job.") && world.network.misbehaves()) {
            call.send();
        }
        boolean answered = world.scheduler.await(call, timeout.toNanos(), () -> call.response != null);
        self.traffic.end(call.callee);
        if (!answered) {
            throw new Unreachable(peer, "no answer", new SocketTimeoutException());
        }
        RpcMessage<R> response = call.response.as(endpoint.responseType());
        world.witness.answered(self, calleeId, sentAt);
        return response;
    }

    private final class Call {
        private final Peer peer;
        private final Server callee;
        private final String endpoint;
        private final Message request;
        private Message response;

        Call(Peer peer, String endpoint, Message request) {
            this.peer = peer;
            this.callee = world.serversByAddress.get(peer.address());
            this.endpoint = endpoint;
            this.request = request;
        }

        void send() {
            Boot target = callee.boot;
            if (!callee.powered || !world.network.carries(self, callee)) {
                return;
            }
            if (target == null || !(peer.id().equals(Peer.ANYONE) || peer.id().equals(callee.id))) {
                world.scheduler.spawn(world.ether, () -> reply(refusal()));
                return;
            }
            world.scheduler.spawn(target.life, () -> {
                if (world.network.travel()) {
                    count(request);
                    Message answer = answer(target.rpc.handlers.get(endpoint));
                    world.scheduler.spawn(world.ether, () -> reply(answer));
                }
            });
        }

        private Message answer(Handler<Message, Message> handler) {
            try {
                return handler == null ? refusal() : handler.handle(request);
            } catch (ClusterException e) {
                return Message.failed(RemoteFailure.of(e));
            } catch (Exception e) {
                throw new AssertionError("The handler of " + endpoint + " failed", e);
            }
        }

        private Message refusal() {
            return Message.failed(new Unreachable(peer, "it refuses", null));
        }

        private void reply(Message answer) {
            if (world.network.carries(callee, self) && world.network.travel()) {
                count(answer);
                response = answer;
                world.scheduler.signal(this);
            }
        }

        private void count(Message message) {
            self.traffic.carry(endpoint, message.json.length + message.data.remaining());
            callee.traffic.carry(endpoint, message.json.length + message.data.remaining());
        }
    }
}
