package dev.weft.testkit;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.membership.CatalogMembership;
import dev.weft.cluster.membership.Liveness;
import dev.weft.cluster.membership.LocalReports;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.membership.NodeReport;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Secret;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Nodes that share the real catalog state machine and a {@link MemoryNetwork}. Closing a node kills it, and everyone
 * notices at once. The first node is a gateway, and leads until {@link #lead} says otherwise.
 */
public final class MemoryCluster {
    private final Clock clock;
    private final MemoryCatalog catalog = new MemoryCatalog();
    private final MemoryNetwork network = new MemoryNetwork();
    private final Map<String, Node> running = new ConcurrentHashMap<>();
    private final Map<String, Verdict> declared = new ConcurrentHashMap<>();
    private volatile Node leader;
    private int nodeCount;
    private int bootCount;

    public MemoryCluster() {
        this(Clock.SYSTEM);
    }

    public MemoryCluster(Clock clock) {
        this.clock = clock;
    }

    public MemoryCatalog catalog() {
        return catalog;
    }

    public MemoryNetwork network() {
        return network;
    }

    /** Adds a node on a machine of its own. */
    public ClusterNode addNode() {
        return addNode("machine-" + nodeCount, "default");
    }

    public ClusterNode addNode(String machine, String rack) {
        int number = nodeCount++;
        Address address = new Address("127.0.0.1", 10_000 + number);
        return start(new Member(
                "n%03d".formatted(number),
                address,
                machine,
                rack,
                number == 0,
                true,
                1,
                1L << 30,
                Member.State.ACTIVE));
    }

    /** Starts a member: again, or under a new id at an old address, as after the loss of a disk. */
    public ClusterNode start(Member member) {
        running.values().stream()
                .filter(node -> node.member.address().equals(member.address()))
                .toList()
                .forEach(Node::close);
        Node node = new Node(member, "boot-" + bootCount++);
        running.put(member.id(), node);
        catalog.update(snapshot -> MembershipRules.join(snapshot, member));
        if (leader == null && member.gateway()) {
            lead(member.id());
        }
        return node;
    }

    /** Sets the verdict on a node, which is otherwise only what it admits. */
    public void declare(String id, Ailment... ailments) {
        declared.put(id, Verdict.of(List.of(ailments)));
    }

    public void lead(String id) {
        if (leader != null) {
            leader.view.setLeader(false);
        }
        leader = running.get(id);
        leader.view.setLeader(true);
    }

    private final class Node implements ClusterNode, Liveness {
        private final Member member;
        private final String bootId;
        private final CatalogView view = new CatalogView(catalog);
        private final Rpc rpc;
        private final LocalReports reports;
        private final Membership membership;

        Node(Member member, String bootId) {
            this.member = member;
            this.bootId = bootId;
            this.rpc = network.attach(member);
            this.reports = new LocalReports(member.id(), bootId, clock);
            this.membership = new CatalogMembership(member, view, rpc, this, reports, Runnable::run);
        }

        @Override
        public void close() {
            if (running.remove(member.id(), this)) {
                network.detach(member.address());
                view.cutOff();
                if (leader == this) {
                    leader = null;
                }
            }
        }

        @Override
        public boolean isDown(String id) {
            return !running.containsKey(id);
        }

        @Override
        public Verdict verdict(String id) {
            Node node = running.get(id);
            return declared.getOrDefault(
                    id,
                    node == null
                            ? Verdict.WELL
                            : Verdict.of(
                                    node.membership.observations().evidence().admitted()));
        }

        @Override
        public Optional<NodeReport> lastReport(String id) {
            return Optional.ofNullable(running.get(id)).map(node -> node.reports.report());
        }

        @Override
        public Optional<Address> leader() {
            return Optional.ofNullable(leader).map(node -> node.member.address());
        }

        @Override
        public String clusterId() {
            return "memory";
        }

        @Override
        public String bootId() {
            return bootId;
        }

        @Override
        public Rpc rpc() {
            return rpc;
        }

        @Override
        public Catalog catalog() {
            return view;
        }

        @Override
        public Membership membership() {
            return membership;
        }

        @Override
        public Clock clock() {
            return clock;
        }

        @Override
        public Secret secret() {
            return Secret.NONE;
        }

        @Override
        public InetAddress bindAddress() {
            return InetAddress.getLoopbackAddress();
        }
    }
}
