package dev.weft.cluster;

import dev.weft.cluster.base.Registration;
import dev.weft.cluster.rpc.Address;
import java.net.InetAddress;
import java.util.function.Supplier;

/** Tells clients why a gateway does not serve them, while it cannot join its cluster. */
public interface StartNotice {
    Reason UNFOUNDED = Reason.of(
            "the gateways' folders are empty. If they held a cluster, put them back. To begin a new one, run 'weft found'");

    /**
     * Both continue a sentence after "because".
     *
     * @param brief names no node and no folder, so anyone may read it
     */
    record Reason(String brief, String full) {
        static Reason of(String brief) {
            return new Reason(brief, brief);
        }
    }

    /** Shows the notice until the result is closed. Throws to end the node's start. */
    Registration show(Address self, InetAddress bindAddress, Supplier<Reason> reason);
}
