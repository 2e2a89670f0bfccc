package dev.weft.cluster.rpc;

import dev.weft.cluster.base.Json;
import io.airlift.log.Logger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Turns calls into frames and back, and hands requests to their handlers. It knows nothing of how frames travel. */
public final class Dispatcher {
    private static final Logger log = Logger.get(Dispatcher.class);
    private static final String SUCCEEDED = "ok";
    private static final String FAILED = "failed";
    private static final String UNSERVED = "unserved";

    private final Map<String, Rpc.Handler<RpcFrame, RpcFrame>> handlers = new ConcurrentHashMap<>();

    private record Failure(List<String> types, String message) {}

    public <Q, R> void register(Endpoint<Q, R> endpoint, Rpc.Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
        Rpc.Handler<RpcFrame, RpcFrame> framed =
                request -> encode(SUCCEEDED, handler.handle(decode(request, endpoint.requestType())));
        if (handlers.putIfAbsent(endpoint.name(), framed) != null) {
            throw new IllegalStateException("The endpoint " + endpoint.name() + " already has a handler");
        }
    }

    public RpcFrame answer(RpcFrame request) {
        Rpc.Handler<RpcFrame, RpcFrame> handler = handlers.get(request.name());
        if (handler == null) {
            return encode(UNSERVED, RpcMessage.of(null));
        }
        try {
            return handler.handle(request);
        } catch (Exception | Error e) {
            if (e instanceof NullPointerException || e instanceof IndexOutOfBoundsException || e instanceof Error) {
                log.error(e, "The handler of %s failed", request.name());
            }
            RemoteFailure failure = RemoteFailure.of(e);
            return encode(FAILED, RpcMessage.of(new Failure(failure.types(), failure.getMessage())));
        }
    }

    public static <Q> RpcFrame request(Endpoint<Q, ?> endpoint, RpcMessage<Q> message) {
        return encode(endpoint.name(), message);
    }

    public static <R> RpcMessage<R> result(Peer peer, Endpoint<?, R> endpoint, RpcFrame response) {
        return switch (response.name()) {
            case SUCCEEDED -> decode(response, endpoint.responseType());
            case FAILED -> {
                Failure failure = Json.read(response.json(), Failure.class);
                throw new RemoteFailure(failure.types(), failure.message());
            }
            default -> throw new Unreachable(peer, "it does not serve " + endpoint.name() + " yet", null, true);
        };
    }

    private static RpcFrame encode(String name, RpcMessage<?> message) {
        ByteBuffer data = message.data() == null ? ByteBuffer.allocate(0) : message.data();
        return new RpcFrame(name, Json.toBytes(message.value()), data);
    }

    private static <T> RpcMessage<T> decode(RpcFrame frame, Class<T> type) {
        return new RpcMessage<>(Json.read(frame.json(), type), frame.data());
    }
}
