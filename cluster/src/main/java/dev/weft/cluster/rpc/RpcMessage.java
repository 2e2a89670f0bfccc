package dev.weft.cluster.rpc;

import java.nio.ByteBuffer;

/** A record, and bytes that travel beside it unencoded: those between the buffer's position and its limit. */
public record RpcMessage<T>(T value, ByteBuffer data) {
    public static final int DATA_BYTES_MAX = 64 << 20;

    public static <T> RpcMessage<T> of(T value) {
        return new RpcMessage<>(value, ByteBuffer.allocate(0));
    }
}
