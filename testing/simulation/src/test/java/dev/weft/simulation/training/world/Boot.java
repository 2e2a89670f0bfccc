package dev.weft.simulation.training.world;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.health.Evidence.Reading;
import dev.weft.cluster.health.Measure;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.AbsenceKeeper;
import dev.weft.cluster.membership.CatalogMembership;
import dev.weft.cluster.membership.HeartbeatMonitor;
import dev.weft.cluster.membership.HeartbeatSender;
import dev.weft.cluster.membership.Liveness;
import dev.weft.cluster.membership.LocalReports;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.membership.SqlReadiness;
import dev.weft.cluster.membership.WorkerLiveness;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.executor.NodeMemory;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.simulation.machine.SimulatedProcess;
import dev.weft.store.node.StoreNode;
import dev.weft.training.job.TrainingService;
import dev.weft.training.scoring.ScoringNodes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/** One run of a node's process: the real membership, store and training, wired as a server wires them. */
public final class Boot extends SimulatedProcess {
    private static final long TRAINING_BYTES = 2_000_000_000L;

    public final Server server;
    public StoreNode store;
    public TrainingService training;

    /** Whether it had a part in a job a moment ago. Only a world with sick nodes keeps track. */
    public boolean computes;

    final SimulatedRpc rpc;

    private final World world;
    private final Member self;
    private final Executor threads;
    private Catalog catalog;
    private Membership membership;
    private HeartbeatMonitor monitor;

    Boot(World world, Server server) {
        super(world.scheduler, server.toString(), world.newId());
        this.world = world;
        this.server = server;
        this.rpc = new SimulatedRpc(world, server);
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
        store = new StoreNode(this, server.disk.mount(new DiskObserver()), threads, world.random);
        startPeriodicTasks(store);
        training = new TrainingService(
                this,
                store,
                new ToyFeeds(world, store),
                new ToyValidator(store, ScoringNodes.NONE),
                () -> new ToyEngine(world, this),
                1,
                new NodeMemory(TRAINING_BYTES));
        training.warmUp();
        if (world.withSickNodes) {
            watchHealth();
        }
    }

    public void announceAbsence(Duration length) {
        threads.execute(() -> {
            try {
                Absence.announce(catalog, List.of(new Absence(self().id(), Optional.of(bootId()), length)));
            } catch (ClusterException _) {
                // The node is then restarted unannounced.
            }
        });
    }

    /** Stands in for the probes, which need a real disk and real sockets. */
    private void watchHealth() {
        for (Measure measure : List.of(Measure.READ, Measure.SYNC, Measure.TRANSFER)) {
            membership
                    .observations()
                    .measure(
                            measure,
                            () -> Optional.of(new Reading(
                                    1.0
                                            + server.delays
                                                    .getOrDefault(measure, Duration.ZERO)
                                                    .toMillis(),
                                    false)));
        }
        SqlReadiness.announce(membership);
        var absences = new AbsenceKeeper(catalog, membership, clock());
        repeat(() -> {
            world.scheduler.sleep(Duration.ofMillis(500));
            computes = training.isComputing();
            membership.verdict(self().id()).findings().keySet().forEach(ailment -> world.count("verdict " + ailment));
            if (server.gateway) {
                absences.step();
            }
        });
    }

    private void joinCluster() {
        Liveness liveness;
        Optional<WorkerLiveness> workerLiveness = Optional.empty();
        if (server.gateway) {
            Consensus.Replica replica = world.consensus.newReplica(this, threads);
            catalog = replica;
            join();
            monitor = new HeartbeatMonitor(clusterId(), replica, rpc, replica::leader, clock());
            liveness = monitor;
        } else {
            List<Address> gateways =
                    world.gateways().stream().map(gateway -> gateway.address).toList();
            var remote = new RemoteCatalog(rpc, () -> gateways, bootId().hashCode(), threads);
            catalog = remote;
            join();
            workerLiveness = Optional.of(new WorkerLiveness(remote, clock()));
            liveness = workerLiveness.get();
        }
        LocalReports reports = new LocalReports(self.id(), bootId(), clock());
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

    void noticeDisconnection(String id) {
        if (monitor != null) {
            threads.execute(() -> monitor.suspect(id));
        }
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
    public void close() {
        server.kill();
    }

    private final class DiskObserver implements SimulatedDisk.Observer {
        @Override
        public void duringRead() {
            server.dawdle(Measure.READ);
        }

        @Override
        public void duringSync() {
            server.dawdle(Measure.SYNC);
            world.scheduler.pass(world.upTo(Duration.ofMillis(world.hollow ? 1_000 : 40)));
        }

        @Override
        public void synced(String name) {
            world.witness.synced(server, name);
        }

        @Override
        public void deleted(String name) {
            world.witness.deleted(server, name);
        }
    }
}
