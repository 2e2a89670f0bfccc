package dev.weft.cluster;

import dev.weft.cluster.base.Registration;
import dev.weft.cluster.rpc.Address;
import java.net.InetAddress;

/** Tells clients why a gateway does not serve them, while it waits for {@code weft found}. */
public interface FoundingNotice {
    /** It continues a sentence after "because". Anyone may read it, so it names no node. */
    String REASON =
            "the gateways' folders are empty. If they held a cluster, put them back. To begin a new one, run 'weft found'";

    /** Shows the notice until the result is closed. Throws to end the node's start. */
    Registration show(Address self, InetAddress bindAddress);
}
