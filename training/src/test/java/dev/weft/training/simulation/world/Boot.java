package dev.weft.training.simulation.world;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.CatalogMembership;
import dev.weft.cluster.membership.HeartbeatMonitor;
import dev.weft.cluster.membership.HeartbeatSender;
import dev.weft.cluster.membership.Liveness;
import dev.weft.cluster.membership.LocalReports;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.membership.WorkerLiveness;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Secret;
import dev.weft.store.node.StoreNode;
import dev.weft.training.job.TrainingService;
import dev.weft.training.simulation.time.Life;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/** One run of a node's process: the real membership, store and training, wired as a server wires them. */
public final class Boot implements ClusterNode {
    private static final long TRAINING_BYTES = 2_000_000_000L;

    public final Life life;
    public final Server server;
    public StoreNode store;
    public TrainingService training;

    final SimulatedRpc rpc;

    private final World world;
    private final String bootId;
    private final Member self;
    private final Executor threads;
    private Catalog catalog;
    private Membership membership;
    private HeartbeatMonitor monitor;

    Boot(World world, Server server) {
        this.world = world;
        this.server = server;
        this.life = new Life(server.toString());
        this.rpc = new SimulatedRpc(world, server);
        this.bootId = world.newId();
        this.self = new Member(
                server.id,
                server.address,
                server.machine,
                "default",
                server.gateway,
                server.computes,
                1,
                4L << 30,
                Member.State.ACTIVE);
        this.threads = task -> world.scheduler.spawn(life, task);
        life.monotonicOffsetNanos = world.upTo(Duration.ofDays(1));
    }

    void start() {
        joinCluster();
        store = new StoreNode(this, server.disk, threads, world.random);
        store.periodicTasks().forEach(task -> repeat(task.pause(), task.step()));
        training = new TrainingService(
                this,
                store,
                new ToyFeeds(world, store),
                new ToyValidator(store),
                () -> new ToyEngine(world, this),
                1,
                TRAINING_BYTES);
    }

    private void joinCluster() {
        Liveness liveness;
        Optional<WorkerLiveness> workerLiveness = Optional.empty();
        if (server.gateway) {
            Consensus.Replica replica = world.consensus.newReplica(this, threads);
            catalog = replica;
            join();
            monitor = new HeartbeatMonitor(clusterId(), replica, rpc, replica::leader, clock(), threads);
            liveness = monitor;
        } else {
            List<Address> gateways =
                    world.gateways().stream().map(gateway -> gateway.address).toList();
            var remote = new RemoteCatalog(rpc, () -> gateways, bootId.hashCode(), threads);
            catalog = remote;
            join();
            workerLiveness = Optional.of(new WorkerLiveness(remote, clock(), threads));
            liveness = workerLiveness.get();
        }
        LocalReports reports = new LocalReports(self.id(), bootId);
        membership = new CatalogMembership(self, catalog, rpc, liveness, reports, threads);
        new HeartbeatSender(clusterId(), reports, catalog, rpc, workerLiveness);
    }

    private void join() {
        while (true) {
            try {
                Transaction joining = MembershipRules.join(
                        catalog.snapshot(Member.key(self.id()), MembershipRules.addressKey(self.address())), self);
                if (joining.writesNothing() || catalog.commit(joining).committed()) {
                    catalog.follow(Member.PREFIX);
                    return;
                }
            } catch (ClusterException _) {
                world.scheduler.pass(Duration.ofMillis(100));
            }
        }
    }

    private void repeat(Duration pause, Runnable step) {
        threads.execute(() -> {
            while (true) {
                world.scheduler.pass(pause);
                try {
                    step.run();
                } catch (ClusterException _) {
                    // A periodic task tries again.
                }
            }
        });
    }

    void noticeDisconnection(String id) {
        if (monitor != null) {
            threads.execute(() -> monitor.suspect(id));
        }
    }

    @Override
    public String clusterId() {
        return "simulated";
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
    public Clock clock() {
        return Clock.SYSTEM;
    }

    @Override
    public Secret secret() {
        return Secret.NONE;
    }

    @Override
    public InetAddress bindAddress() {
        return InetAddress.getLoopbackAddress();
    }

    @Override
    public void close() {
        server.kill();
    }
}
