package dev.weft.cluster.rpc;

import dev.weft.cluster.base.ClusterException;

/** A call that gave no result. */
public abstract sealed class RpcException extends ClusterException permits Unreachable, RemoteFailure {
    RpcException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Whether a process has the peer's port open, even if it is starting or paused. False does not prove that none has. */
    public abstract boolean peerIsRunning();
}
