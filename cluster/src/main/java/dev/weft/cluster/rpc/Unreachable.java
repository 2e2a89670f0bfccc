package dev.weft.cluster.rpc;

/**
 * A call got no answer: the node is down, cut off, too slow, replaced, or does not serve the endpoint yet; or the
 * calling thread was interrupted, and still is. The handler may have run, or may run later.
 */
public final class Unreachable extends RpcException {
    public Unreachable(Peer peer, String reason, Throwable cause) {
        super("Cannot reach the node at " + peer.address() + ": " + reason, cause);
    }
}
