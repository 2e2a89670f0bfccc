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

    private final Map<String, Rpc.Handler<Frame, Frame>> handlers = new ConcurrentHashMap<>();

    private record Failure(List<String> types, String message) {}

    public <Q, R> void register(Endpoint<Q, R> endpoint, Rpc.Handler<Parcel<Q>, Parcel<R>> handler) {
        Rpc.Handler<Frame, Frame> framed =
                request -> encode(SUCCEEDED, handler.handle(decode(request, endpoint.requestType())));
        if (handlers.putIfAbsent(endpoint.name(), framed) != null) {
            throw new IllegalStateException("The endpoint " + endpoint.name() + " already has a handler");
        }
    }

    public Frame answer(Frame request) {
        Rpc.Handler<Frame, Frame> handler = handlers.get(request.name());
        if (handler == null) {
            return encode(UNSERVED, Parcel.of(null));
        }
        try {
            return handler.handle(request);
        } catch (Exception | AssertionError | OutOfMemoryError e) {
            if (e instanceof NullPointerException || e instanceof IndexOutOfBoundsException || e instanceof Error) {
                log.error(e, "The handler of %s failed", request.name());
            }
            RemoteFailure failure = RemoteFailure.of(e);
            return encode(FAILED, Parcel.of(new Failure(failure.types(), failure.getMessage())));
        }
    }

    public static <Q> Frame request(Endpoint<Q, ?> endpoint, Parcel<Q> parcel) {
        return encode(endpoint.name(), parcel);
    }

    public static <R> Parcel<R> result(Peer peer, Endpoint<?, R> endpoint, Frame response) {
        return switch (response.name()) {
            case SUCCEEDED -> decode(response, endpoint.responseType());
            case FAILED -> {
                Failure failure = Json.read(response.json(), Failure.class);
                throw new RemoteFailure(failure.types(), failure.message());
            }
            default -> throw new Unreachable(peer, "it does not serve " + endpoint.name() + " yet", null);
        };
    }

    private static Frame encode(String name, Parcel<?> parcel) {
        ByteBuffer data = parcel.data() == null ? ByteBuffer.allocate(0) : parcel.data();
        return new Frame(name, Json.toBytes(parcel.value()), data);
    }

    private static <T> Parcel<T> decode(Frame frame, Class<T> type) {
        return new Parcel<>(Json.read(frame.json(), type), frame.data());
    }
}
