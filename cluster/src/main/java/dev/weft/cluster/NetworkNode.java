package dev.weft.cluster;

import com.google.common.io.Closer;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.AbsenceKeeper;
import dev.weft.cluster.membership.CatalogMembership;
import dev.weft.cluster.membership.HeartbeatMonitor;
import dev.weft.cluster.membership.HeartbeatSender;
import dev.weft.cluster.membership.Liveness;
import dev.weft.cluster.membership.LocalReports;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.WorkerLiveness;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.jury.Onlooker;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import io.airlift.log.Logger;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A real node: the parts of this module, wired to sockets and a disk. */
final class NetworkNode implements ClusterNode {
    private static final Logger log = Logger.get(NetworkNode.class);
    private static final Duration REMOVAL_PERIOD = Duration.ofSeconds(1);
    private static final Duration ABSENCES_PERIOD = Duration.ofMillis(500);
    private static final Duration VOTES_PERIOD = Duration.ofSeconds(2);

    private final Succession succession = new Succession(Clock.SYSTEM);
    private final NodeSettings settings;
    private final NodeLocation location;
    private final Closer parts = Closer.create();
    private final String bootId = Identity.randomId();
    private final Identity identity;
    private final Founding founding;
    private final DiskMonitor disk;
    private final Handshake handshake;
    private final SocketRpc rpc;
    private final Catalog catalog;
    private final CatalogMembership membership;

    NetworkNode(NodeSettings settings, UnaryOperator<Rpc> gatewayLinks, Consumer<Rpc> early) {
        this.settings = settings;
        this.location = NodeLocation.of(settings);
        try {
            Path directory = settings.clusterDirectory();
            identity = Identity.open(directory);
            parts.register(identity::close);
            disk = new DiskMonitor(settings.directory());
            parts.register(disk::close);
            handshake =
                    new Handshake(settings.secret(), identity.nodeId(), location.askedOfLinks(settings.encryption()));
            rpc = new SocketRpc(handshake, Address::rpcPort);
            parts.register(rpc::close);
            founding = new Founding(identity::clusterId);
            founding.serve(rpc, settings.gateways());
            early.accept(rpc);
            rpc.listen(
                    location.listenOn(location.address().rpcPort()),
                    Thread.ofVirtual().name("rpc-", 0).factory());
            Member self = describeSelf();
            ClusterJoiner joiner = new ClusterJoiner(identity, bootId, self, settings, rpc);
            Liveness liveness;
            Optional<WorkerLiveness> workerLiveness = Optional.empty();
            if (location.gateway()) {
                RaftCatalog replicated = startReplica(directory.resolve("raft"), gatewayLinks);
                catalog = replicated;
                replicated.hearOnlookers(rpc, founding::heard);
                parts.register(replicated.compareClocks(settings.gateways())::close);
                joinAsGateway(joiner, replicated);
                liveness = startMonitor(replicated);
            } else {
                RemoteCatalog remote =
                        new RemoteCatalog(rpc, this::gateways, bootId.hashCode(), listenerThread("catalog-listeners"));
                catalog = remote;
                Onlooker onlooker = startOnlooker(directory.resolve("seen.json"), self, remote);
                new WitnessSeat(
                                directory.resolve("witnessed"),
                                identity::clusterId,
                                identity.nodeId(),
                                onlooker::lastSeen)
                        .serve(rpc);
                joiner.join(remote, onlooker::testify);
                workerLiveness = Optional.of(new WorkerLiveness(remote, clock()));
                liveness = workerLiveness.get();
            }
            parts.register(joiner.rejoinAfterRecoveries(catalog)::close);
            LocalReports reports = new LocalReports(self.id(), bootId, clock());
            membership = new CatalogMembership(self, catalog, rpc, liveness, reports, Thread::startVirtualThread);
            disk.reportTo(membership.observations());
            parts.register(new LinkMonitor(membership, rpc)::close);
            if (catalog instanceof RaftCatalog replicated) {
                membership
                        .observations()
                        .watch(() -> Optional.of(Ailment.NO_LEADER)
                                .filter(_ -> replicated.leader().isEmpty()));
                parts.register(new LeaderHandover(replicated, membership, succession)::close);
                parts.register(
                        BackgroundLoop.start("removal", () -> REMOVAL_PERIOD, membership::askAboutRemoval)::close);
                parts.register(BackgroundLoop.start("votes", () -> VOTES_PERIOD, replicated::restoreVotes)::close);
                var absences = new AbsenceKeeper(replicated, membership, clock());
                parts.register(BackgroundLoop.start("absences", () -> ABSENCES_PERIOD, absences::step)::close);
                parts.register(replicated.keepWitnesses(
                        membership::alive, one -> membership.isFitFor(Duty.LEADING, one.id()))::close);
            }
            parts.register(new HeartbeatSender(clusterId(), reports, catalog, rpc, workerLiveness)::close);
            log.info("Node %s at %s has joined cluster %s", self.id(), self.address(), clusterId());
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private Member describeSelf() {
        Address address = location.address();
        return new Member(
                identity.nodeId(),
                address,
                settings.machine().orElse(address.host()),
                settings.rack(),
                location.gateway(),
                settings.computes() || !location.gateway(),
                settings.cores(),
                settings.memoryBytes(),
                Member.State.ACTIVE);
    }

    private RaftCatalog startReplica(Path directory, UnaryOperator<Rpc> gatewayLinks) {
        SocketRpc links = new SocketRpc(handshake, Address::raftPort);
        parts.register(links::close);
        links.listen(
                location.listenOn(location.address().raftPort()),
                Thread.ofPlatform().daemon().name("raft-rpc-", 0).factory());
        RaftCatalog replicated = new RaftCatalog(
                directory,
                location.address(),
                settings.gateways(),
                identity::clusterId,
                founding::obstacle,
                gatewayLinks.apply(links),
                gatewayLinks.apply(rpc),
                listenerThread("catalog-listeners"));
        parts.register(replicated::close);
        // Fall silent before the replica stops, as a killed process does, rather than answer from a closing one.
        parts.register(links::close);
        return replicated;
    }

    /** An empty gateway asks to be founded only once it has heard all the others, of which any might have had the catalog. */
    private void joinAsGateway(ClusterJoiner joiner, RaftCatalog replicated) {
        try (var waiting = new WaitingGateway(settings.startNotice(), location, replicated)) {
            joiner.join(replicated, () -> {
                Optional<String> reason =
                        replicated.whyNotAnswering().filter(_ -> clusterId().isEmpty());
                waiting.update(reason.isPresent() && reason.equals(founding.obstacle()));
                replicated.claimVote(settings.gateways());
                if (reason.isPresent()) {
                    throw new CatalogUnavailable("This gateway is not answering, because " + reason.get());
                }
            });
        }
    }

    private Onlooker startOnlooker(Path file, Member self, Catalog remote) {
        Onlooker onlooker = new Onlooker(
                file,
                this::gateways,
                rpc,
                identity::clusterId,
                self,
                () -> remote.latest().revision());
        parts.register(onlooker::close);
        onlooker.answerSummonses();
        return onlooker;
    }

    private HeartbeatMonitor startMonitor(RaftCatalog replicated) {
        HeartbeatMonitor monitor = new HeartbeatMonitor(clusterId(), replicated, rpc, replicated::leader, clock());
        parts.register(monitor::close);
        rpc.onDisconnect(monitor::suspect);
        return monitor;
    }

    /** The gateways in the catalog, or those on the command line until this node has fetched the list of members. */
    private List<Address> gateways() {
        Snapshot latest = catalog.latest();
        if (!latest.covers(Member.PREFIX)) {
            return settings.gateways();
        }
        return Member.allIn(latest).stream()
                .filter(Member::gateway)
                .map(Member::address)
                .toList();
    }

    /** An executor with one thread, which ends by itself while there is nothing to tell the listeners. */
    private static Executor listenerThread(String name) {
        return new ThreadPoolExecutor(
                0,
                1,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name).factory());
    }

    @Override
    public String clusterId() {
        return identity.clusterId();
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
        return catalog;
    }

    @Override
    public Membership membership() {
        return membership;
    }

    @Override
    public Succession succession() {
        return succession;
    }

    @Override
    public Clock clock() {
        return Clock.SYSTEM;
    }

    @Override
    public Secret secret() {
        return settings.secret();
    }

    @Override
    public Optional<Ailment> diskTrouble() {
        return disk.trouble();
    }

    @Override
    public Handshake handshake() {
        return handshake;
    }

    @Override
    public InetAddress bindAddress() {
        return location.bindAddress();
    }

    @Override
    public synchronized void close() {
        try {
            parts.close();
        } catch (IOException e) {
            log.warn(e, "The node did not stop cleanly");
        }
    }
}
