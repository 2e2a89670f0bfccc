package dev.weft.faults.rig;

import static dev.weft.faults.rig.Sandbox.shell;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** A bridge inside the sandbox, with a namespace for each node. Clients reach every node whatever is cut. */
public final class Network {
    private static final String SUBNET = "192.168.213.";
    private static final String CLIENTS = SUBNET + 254;
    private static final AtomicInteger RULES = new AtomicInteger();

    private Network() {}

    static String address(int node) {
        return SUBNET + (node + 1);
    }

    static void create(int nodes) {
        shell("""
                mount -t tmpfs none /run
                ip link set lo up; ip link add name hub type bridge; ip address add %s/24 dev hub; ip link set hub up""", CLIENTS);
        for (int node = 0; node < nodes; node++) {
            shell("""
                    ip netns add %1$s; ip link add name %1$s type veth peer name eth0 netns %1$s; ip link set %1$s master hub up
                    ip -n %1$s link set lo up; ip -n %1$s address add %2$s/24 dev eth0; ip -n %1$s link set eth0 up""", Node.name(node), address(node));
        }
    }

    /** Drops this share of the packets from {@code senders} to {@code receivers}, until the result is run. */
    public static Runnable drop(List<Node> senders, List<Node> receivers, int percent) {
        String addresses = senders.stream().map(node -> address(node.index())).collect(Collectors.joining(", "));
        String sample = percent == 100 ? "" : "numgen random mod 100 < " + percent;
        return filter(receivers, "input", "ip saddr { %s } %s".formatted(addresses, sample));
    }

    /** Limits what the nodes send and what they receive, until the result is run. */
    public static Runnable throttle(List<Node> nodes, int megabitsPerSecond) {
        String limit = "root tbf rate %dmbit burst 128kb latency 50ms".formatted(megabitsPerSecond);
        inEach(nodes, "tc qdisc add dev eth0 " + limit);
        nodes.forEach(node -> shell("tc qdisc add dev %s %s", node.name(), limit));
        return () -> {
            inEach(nodes, "tc qdisc del dev eth0 root");
            nodes.forEach(node -> shell("tc qdisc del dev %s root", node.name()));
        };
    }

    /** Lets no connection to a client get beyond so many bytes, until the result is run. */
    public static Runnable choke(List<Node> nodes, int bytes) {
        return filter(nodes, "output", "ip daddr %s ct bytes > %d".formatted(CLIENTS, bytes));
    }

    /**
     * Silences the nodes as a loss of power does, so that no peer or client hears of their connections' end. Running the
     * result brings them back knowing none of those.
     */
    public static Runnable unplug(List<Node> nodes) {
        Runnable plugIn = filter(nodes, "output", "");
        return () -> {
            inEach(nodes, "ss --kill --tcp --all");
            plugIn.run();
        };
    }

    private static Runnable filter(List<Node> nodes, String hook, String match) {
        String table = "cut" + RULES.incrementAndGet();
        inEach(
                nodes,
                "nft -f - <<< 'table inet %s { chain c { type filter hook %s priority 0; %s drop; }; }'"
                        .formatted(table, hook, match));
        return () -> inEach(nodes, "nft delete table inet " + table);
    }

    private static void inEach(List<Node> nodes, String command) {
        shell(
                "%s",
                nodes.stream()
                        .map(node -> "nsenter --net=/run/netns/%s %s".formatted(node.name(), command))
                        .collect(Collectors.joining("\n")));
    }
}
