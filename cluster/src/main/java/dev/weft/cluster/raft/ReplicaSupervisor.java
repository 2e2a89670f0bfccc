package dev.weft.cluster.raft;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a replica running: opens it, sees it through the rejoin rule, and opens another if it stops working. */
final class ReplicaSupervisor implements AutoCloseable {
    private static final Logger log = Logger.get(ReplicaSupervisor.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration REOPEN_PAUSE = Duration.ofSeconds(3);
    private static final long ROOM_BYTES_MIN = 16 << 20;
    private static final String ADVICE_FOR_THE_ONLY_COPY =
            "To go on without the changes from a damaged log entry on, copy the nodes' folders, and start once with WEFT_JAVA_OPTS=-D"
                    + RatisSettings.ACCEPT_DAMAGE + "=true";

    private final Path directory;
    private final Address self;
    private final List<Address> gateways;
    private final Supplier<String> clusterId;
    private final Rpc rpc;
    private final Executor threads;
    private final Consumer<Snapshot> onSnapshot;
    private final Incarnations incarnations;
    private final BackgroundLoop loop;
    private volatile Replica replica;
    private volatile Rejoiner rejoiner;
    private volatile boolean leads;
    private Deadline nextReopen = Deadline.after(Duration.ZERO);
    private long ledTerm;
    private boolean closed;

    ReplicaSupervisor(
            Path directory,
            Address self,
            List<Address> gateways,
            Supplier<String> clusterId,
            Rpc rpc,
            Executor threads,
            Consumer<Snapshot> onSnapshot) {
        this.directory = directory;
        this.self = self;
        this.gateways = gateways;
        this.clusterId = clusterId;
        this.rpc = rpc;
        this.threads = threads;
        this.onSnapshot = onSnapshot;
        this.incarnations = new Incarnations(directory.resolveSibling("lives.json"));
        open();
        this.loop = BackgroundLoop.start("catalog-supervisor", () -> TICK, this::tick);
    }

    Replica replica() {
        return replica;
    }

    Rejoiner rejoiner() {
        return rejoiner;
    }

    boolean leads() {
        return leads;
    }

    private void tick() {
        if (!replica.isWorking()) {
            leads = false;
            reopen();
        } else if (!replica.isCaughtUp()) {
            rejoiner.step(clusterId.get());
        } else {
            long term = replica.term();
            leads = replica.isLeader();
            if (leads && term != ledTerm) {
                ledTerm = term;
                log.info("This gateway leads the catalog, in term %d", term);
            }
        }
    }

    private synchronized void reopen() {
        if (!closed && nextReopen.passed()) {
            if (replica.quorumCaller().isSuperseded()) {
                log.warn(
                        "Another process has started as the gateway %s. If this line repeats, one is a clone: stop it",
                        self);
            }
            log.warn("The catalog's replica has stopped; starting it again");
            nextReopen = Deadline.after(REOPEN_PAUSE);
            replica.close();
            try {
                open();
            } catch (ClusterException e) {
                log.warn("%s", e.getMessage());
            }
        }
    }

    private void open() {
        Replica opened;
        try {
            opened = newReplica();
        } catch (IOException | RuntimeException e) {
            opened = openAfresh(e);
        }
        rejoiner = new Rejoiner(opened, gateways, threads);
        replica = opened;
    }

    /** A damaged log is as good as an empty disk, which the rejoin rule knows how to refill. */
    private Replica openAfresh(Exception damage) {
        String problem = "Cannot open the catalog in %s: %s"
                .formatted(directory, Throwables.getRootCause(damage).getMessage());
        try {
            // Keep the log if the failure has an explanation other than damage, or if there is no other copy.
            if (Throwables.getRootCause(damage) instanceof UnknownFormat
                    || Thread.currentThread().isInterrupted()
                    || Files.getFileStore(directory).getUsableSpace() < ROOM_BYTES_MIN) {
                throw new ClusterException(problem, damage);
            }
            if (gateways.size() == 1) {
                throw new ClusterException(problem + ". " + ADVICE_FOR_THE_ONLY_COPY, damage);
            }
            Files.move(
                    directory,
                    Files.createTempDirectory(directory.getParent(), "damaged-").resolve("raft"));
            log.warn("%s. It is set aside, and will be fetched from the other gateways", problem);
            return newReplica();
        } catch (IOException | CompletionException e) {
            throw new ClusterException(problem, e);
        }
    }

    private Replica newReplica() throws IOException {
        return new Replica(directory, self, gateways, new QuorumCaller(self, rpc, incarnations), onSnapshot);
    }

    @Override
    public synchronized void close() {
        closed = true;
        loop.close();
        replica.close();
        leads = false;
    }
}
