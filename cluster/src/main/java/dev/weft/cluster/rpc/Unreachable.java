package dev.weft.cluster.rpc;

/**
 * A call got no answer: the node is down, cut off, too slow, replaced, or does not serve the endpoint yet; or the
 * calling thread was interrupted, and still is. The handler may have run, or may run later.
 */
public final class Unreachable extends RpcException {
    private final boolean listening;

    public Unreachable(Peer peer, String reason, Throwable cause) {
        this(peer, reason, cause, false);
    }

    public Unreachable(Peer peer, String reason, Throwable cause, boolean listening) {
        super("Cannot reach the node at " + peer.address() + ": " + reason, cause);
        this.listening = listening;
    }

    @Override
    public boolean peerIsRunning() {
        return listening;
    }
}
