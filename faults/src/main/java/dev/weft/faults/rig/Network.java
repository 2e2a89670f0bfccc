package dev.weft.faults.rig;

import static dev.weft.faults.rig.Sandbox.shell;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** A bridge inside the sandbox, with a namespace for each node. Clients reach every node whatever is cut. */
public final class Network {
    private static final String SUBNET = "192.168.213.";
    private static final AtomicInteger RULES = new AtomicInteger();

    private Network() {}

    static String address(int node) {
        return SUBNET + (node + 1);
    }

    static void create(int nodes) {
        shell("""
                mount -t tmpfs none /run
                ip link set lo up; ip link add name hub type bridge; ip address add %s254/24 dev hub; ip link set hub up""", SUBNET);
        for (int node = 0; node < nodes; node++) {
            shell("""
                    ip netns add %1$s; ip link add name %1$s type veth peer name eth0 netns %1$s; ip link set %1$s master hub up
                    ip -n %1$s link set lo up; ip -n %1$s address add %2$s/24 dev eth0; ip -n %1$s link set eth0 up""", Node.name(node), address(node));
        }
    }

    /** Drops this share of the packets from {@code senders} to {@code receivers}, until the result is run. */
    public static Runnable drop(List<Node> senders, List<Node> receivers, int percent) {
        String table = "cut" + RULES.incrementAndGet();
        String addresses = senders.stream().map(node -> address(node.index())).collect(Collectors.joining(", "));
        String sample = percent == 100 ? "" : "numgen random mod 100 < " + percent;
        shell(receivers.stream()
                .map(node -> """
                nsenter --net=/run/netns/%s nft -f - <<< 'table inet %s { chain in { type filter hook input priority 0; ip saddr { %s } %s drop; }; }'""".formatted(node.name(), table, addresses, sample))
                .collect(Collectors.joining("\n")));
        return () -> shell(receivers.stream()
                .map(node -> "nsenter --net=/run/netns/%s nft delete table inet %s".formatted(node.name(), table))
                .collect(Collectors.joining("\n")));
    }
}
