package dev.weft.sql.trino.nodes;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Listeners;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.NodeReport;
import dev.weft.cluster.membership.SqlReadiness;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.trino.guard.ListenerSettings;
import io.trino.node.AllNodes;
import io.trino.node.InternalNode;
import io.trino.node.InternalNodeManager;
import io.trino.spi.HostAddress;
import io.trino.spi.NodeVersion;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Trino's list of nodes on a gateway: the live members whose engines have said that they are up. */
public final class LiveNodes implements InternalNodeManager {
    private static final int MANY_IS_ONE_IN = 4;
    private static final Duration LOOK_GAP = Duration.ofMillis(100);

    private final ClusterNode node;
    private final ListenerSettings listenerSettings;
    private final NodeVersion version;
    private final BrokenLinks brokenLinks;
    private final NodeWarmup nodeWarmup;
    private final Listeners<AllNodes> listeners = new Listeners<>();
    private final Map<Consumer<AllNodes>, Registration> registrations = new ConcurrentHashMap<>();
    private volatile Map<String, String> bootIds = Map.of();
    private volatile AllNodes view;
    private volatile boolean manyAreStarting;

    public LiveNodes(ClusterNode node, ListenerSettings listenerSettings, NodeVersion version, NodeWarmup nodeWarmup) {
        this.version = version;
        this.nodeWarmup = nodeWarmup;
        this.brokenLinks = new BrokenLinks(node.self().address(), node.clock());
        this.node = node;
        this.listenerSettings = listenerSettings;
        refreshNodes(true);
    }

    /** An id that tells one run of a node's process from the next. It is empty while the node takes no tasks. */
    public Optional<String> bootId(String nodeId) {
        return Optional.ofNullable(bootIds.get(nodeId));
    }

    /** Whether the node's tasks get no turns, and new ones go elsewhere. */
    public boolean isAvoidedAsStuck(InternalNode each) {
        return view.inactiveNodes().contains(each)
                && node.membership().verdict(each.getNodeIdentifier()).has(Ailment.QUERIES_STUCK);
    }

    /** Waits while a quarter or more of the nodes that are alive take no tasks yet, but for no longer than they may warm up. */
    public void awaitStartingNodes() throws InterruptedException {
        Deadline deadline = Deadline.after(NodeWarmup.TIME_MAX, node.clock());
        while (refreshNodes(true) && manyAreStarting && !deadline.passed()) {
            node.clock().sleep(LOOK_GAP);
        }
    }

    public Address self() {
        return node.self().address();
    }

    public Address addressOf(InternalNode each) {
        return addressIfOther(each).orElseGet(this::self);
    }

    /** It is empty for this node itself. */
    public static Optional<Address> addressIfOther(InternalNode each) {
        return each instanceof Other other ? Optional.of(other.member) : Optional.empty();
    }

    /** Records that one node could not reach another. For a while, one of the two gets no new tasks. */
    public synchronized void noteBrokenLink(Address caller, Address silent) {
        if (!caller.equals(silent)) {
            brokenLinks.add(caller, silent);
            refreshNodes(true);
        }
    }

    @Override
    public synchronized boolean refreshNodes(boolean forceAndWait) {
        Member self = node.self();
        Map<String, String> boots = new HashMap<>(Map.of(self.id(), node.bootId()));
        Set<InternalNode> active = new HashSet<>(Set.of(toTrino(self)));
        Set<InternalNode> draining = new HashSet<>();
        Set<InternalNode> down = new HashSet<>();
        for (Member member : node.membership().members()) {
            // A gateway that computes counts on all gateways to do so.
            if (member.id().equals(self.id()) || (self.computes() && !member.computes())) {
                continue;
            }
            Optional<NodeReport> lastReport =
                    node.membership().lastReport(member.id()).filter(SqlReadiness::isAnnouncedIn);
            lastReport.ifPresent(last -> boots.put(member.id(), last.bootId()));
            (lastReport.isEmpty() ? down : member.drains() ? draining : active).add(toTrino(member));
        }
        Consumer<InternalNode> setAside = each -> {
            active.remove(each);
            down.add(each);
        };
        List<InternalNode> cold = cold(active, boots);
        long withoutEngine = computing(down).stream()
                .filter(each -> node.membership().isAlive(each.getNodeIdentifier()))
                .count();
        manyAreStarting = (cold.size() + withoutEngine) * MANY_IS_ONE_IN
                >= Math.max(1, computing(active).size() + withoutEngine);
        cold.forEach(setAside);
        troubled(active).forEach(setAside);
        toAvoid(active).forEach(setAside);
        Set<InternalNode> gateways =
                active.stream().filter(InternalNode::isCoordinator).collect(Collectors.toSet());
        AllNodes next = new AllNodes(active, down, draining, Set.of(), Set.of(), gateways);
        bootIds = boots;
        if (!next.equals(view)) {
            view = next;
            listeners.tell(next);
        }
        return true;
    }

    @Override
    public AllNodes getAllNodes() {
        return view;
    }

    @Override
    public boolean isGone(HostAddress address) {
        return view.inactiveNodes().stream()
                .anyMatch(each -> each.getHostAndPort().equals(address));
    }

    @Override
    public void addNodeChangeListener(Consumer<AllNodes> listener) {
        registrations.put(listener, listeners.add(listener));
        listener.accept(view);
    }

    @Override
    public void removeNodeChangeListener(Consumer<AllNodes> listener) {
        Optional.ofNullable(registrations.remove(listener)).ifPresent(Registration::close);
    }

    /**
     * The nodes that are still warming up, and so get no tasks. If all are, none is left out, since a cold node is
     * better than none.
     */
    private List<InternalNode> cold(Set<InternalNode> active, Map<String, String> boots) {
        List<InternalNode> cold = computing(active).stream()
                .filter(each -> !nodeWarmup.isReady(addressOf(each), boots.get(each.getNodeIdentifier()), each))
                .toList();
        return cold.size() < computing(active).size() ? cold : List.of();
    }

    /**
     * A task may have to spill or write, so it avoids a node with a bad disk too. Trino cannot do without the gateway
     * itself, and when most nodes are in trouble, the others could not do all the work.
     */
    private List<InternalNode> troubled(Set<InternalNode> active) {
        List<InternalNode> troubled = computing(active).stream()
                .filter(each ->
                        each instanceof Other && !node.membership().isFitFor(Duty.QUERIES, each.getNodeIdentifier()))
                .toList();
        return 2 * troubled.size() <= computing(active).size() ? troubled : List.of();
    }

    private List<InternalNode> computing(Set<InternalNode> nodes) {
        return nodes.stream()
                .filter(each -> node.self().computes() || !each.isCoordinator())
                .toList();
    }

    private List<InternalNode> toAvoid(Set<InternalNode> active) {
        Set<Address> avoided = brokenLinks.toAvoid(
                active.stream().map(this::addressOf).collect(Collectors.toSet()),
                computing(active).size());
        return active.stream().filter(each -> avoided.contains(addressOf(each))).toList();
    }

    private InternalNode toTrino(Member member) {
        URI uri = listenerSettings.internalUri(member);
        // Trino has its own record of this node, which would not equal a subclass.
        return member.id().equals(node.self().id())
                ? new InternalNode(member.id(), uri, version, member.gateway())
                : new Other(member, uri, version);
    }

    private static final class Other extends InternalNode {
        private final Address member;
        private volatile InetAddress address;

        Other(Member member, URI uri, NodeVersion version) {
            super(member.id(), uri, version, member.gateway());
            this.member = member.address();
        }

        /** Caches the address. Trino would look up every node's name for every stage of every query. */
        @Override
        public InetAddress getInternalAddress() throws UnknownHostException {
            if (address == null) {
                address = super.getInternalAddress();
            }
            return address;
        }
    }
}
