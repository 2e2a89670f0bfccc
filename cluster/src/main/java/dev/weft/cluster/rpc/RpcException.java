package dev.weft.cluster.rpc;

import dev.weft.cluster.base.ClusterException;

/** A call that gave no result. */
public abstract sealed class RpcException extends ClusterException permits Unreachable, RemoteFailure {
    RpcException(String message, Throwable cause) {
        super(message, cause);
    }
}
