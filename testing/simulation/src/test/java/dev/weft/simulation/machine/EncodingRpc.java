package dev.weft.simulation.machine;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** One process's handlers, whose messages are encoded as on a wire. A subclass decides when a call arrives, if it does. */
public abstract class EncodingRpc implements Rpc {
    /** A request or a response on its way. A response with a failure has nothing else. */
    public record Message(byte[] json, ByteBuffer data, RpcException failure) {
        public static Message of(RpcMessage<?> message) {
            ByteBuffer copy = ByteBuffer.allocate(message.data().remaining())
                    .put(message.data().slice());
            return new Message(Json.toBytes(message.value()), copy.flip(), null);
        }

        public static Message failed(RpcException failure) {
            return new Message(new byte[0], ByteBuffer.allocate(0), failure);
        }

        public <T> RpcMessage<T> as(Class<T> type) {
            if (failure != null) {
                throw failure;
            }
            return new RpcMessage<>(Json.read(json, type), data.duplicate());
        }

        public long bytes() {
            return json.length + data.remaining();
        }
    }

    private final Map<String, Handler<Message, Message>> handlers = new HashMap<>();

    @Override
    public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
        handlers.put(endpoint.name(), request -> Message.of(handler.handle(request.as(endpoint.requestType()))));
    }

    public boolean handles(String endpoint) {
        return handlers.containsKey(endpoint);
    }

    /** Runs a handler. Any failure that a caller need not expect fails the simulation. */
    public Message answer(String endpoint, Message request) {
        try {
            return handlers.get(endpoint).handle(request);
        } catch (ClusterException e) {
            return Message.failed(RemoteFailure.of(e));
        } catch (Exception e) {
            throw new AssertionError("The handler of " + endpoint + " failed", e);
        }
    }
}
