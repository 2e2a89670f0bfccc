package dev.weft.simulation.training.world;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Address;
import dev.weft.simulation.machine.SimulatedWorld;
import dev.weft.simulation.time.Scheduler;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** One simulated cluster that trains: its servers, the network between them, and the consensus of its gateways. */
public final class World extends SimulatedWorld {
    private static final ThreadLocal<World> CURRENT = new ThreadLocal<>();

    /** Sees everything that matters to a promise, as it happens. */
    public interface Witness {
        default void decided(Boot proposer, Snapshot before, Snapshot after) {}

        default void synced(Server server, String file) {}

        default void deleted(Server server, String file) {}

        default void wroteManifest(FileRef file, Manifest manifest) {}

        /** A node has begun to ask whether a version can be read, or has found that it can. */
        default void probed(FileRef manifest, boolean foundReadable) {}

        /** The node with this store has finished asking that, in order to end a job. */
        default void probedResult(Store store, FileRef manifest, boolean foundReadable) {}

        /** A call that was sent at this time has been answered. */
        default void answered(Server caller, String calleeId, long sentAt) {}
    }

    public final Network network = new Network(this);
    public final Consensus consensus = new Consensus(this);
    public final List<Server> servers = new ArrayList<>();

    public Witness witness = new Witness() {};
    final Map<Thread, ProgressWatch> watchByStrand = new HashMap<>();
    public Optional<Plant> plant = Optional.empty();
    public Duration iterationTime = Duration.ofMillis(300);
    public boolean verbose;

    /** Whether nodes report the times of their disks and links, and may be slow or be announced to be away. */
    public boolean withSickNodes;

    /** Whether users search and often stop, scans for held-out rows may be long, and nodes both leave and lose their disks. */
    public boolean withSearches;

    /** Whether sources are read slowly and in pieces, which are kept. */
    public boolean withPieces;

    /** The files that scans have made of their pieces, in order. */
    public final List<FileRef> pieces = new ArrayList<>();

    /** Whether nodes now and then ignore a deal of turns, which is a planted bug. */
    public boolean ignoresDeals;

    /** How often the long scans of each gateway, known by its store, have moved on. */
    public final Multiset<Store> signsOfScanning = HashMultiset.create();

    int longScans;

    /** When a long scan was last under way. */
    public long scannedAt = -1;

    /** How often the files that a driver writes have moved on. A search may write many files again, each to a slow disk. */
    public long signsOfWriting;

    /** When a fault was last at work. */
    public long troubledAt;

    /** Whether tiles have shapes but no values, so that a model of any size fits. */
    public boolean hollow;

    final Map<String, Gang> gangs = new HashMap<>();
    final Map<Address, Server> serversByAddress = new HashMap<>();

    private final List<Server> gateways = new ArrayList<>();

    public World(long seed) {
        // Neighbouring seeds would give alike first draws.
        this(new Random(new SplittableRandom(seed).nextLong()));
    }

    private World(Random random) {
        super(random, new Scheduler(random));
        scheduler.resumeJitterNanos = 1_000_000;
    }

    static World current() {
        return CURRENT.get();
    }

    public void run(Runnable script) {
        CURRENT.set(this);
        try {
            scheduler.spawn(ether, consensus::holdElections);
            scheduler.run(script);
        } finally {
            CURRENT.remove();
        }
    }

    public Server add(String machine, boolean gateway, boolean computes) {
        var server = new Server(
                this,
                new Address("10.0.%d.%d".formatted(servers.size() / 250, servers.size() % 250), 7000),
                machine,
                gateway,
                computes);
        servers.add(server);
        if (gateway) {
            gateways.add(server);
        }
        serversByAddress.put(server.address, server);
        return server;
    }

    /** Whether the last fault is so long past that no failure can come from it. */
    public boolean isWell() {
        return now() - Duration.ofSeconds(15).toNanos() > troubledAt;
    }

    public List<Server> gateways() {
        return gateways;
    }

    /** Lets go of killed processes, so that their memory can be measured. */
    public void forgetTheDead() {
        consensus.forgetTheDead();
        gangs.values().forEach(Gang::forgetTheDead);
    }

    /** Waits for a condition, and looks a few times a second. */
    public boolean within(Duration limit, BooleanSupplier condition) {
        for (long end = now() + limit.toNanos(); !condition.getAsBoolean(); scheduler.pass(Duration.ofMillis(200))) {
            if (now() > end) {
                return false;
            }
        }
        return true;
    }

    public void check(boolean holds, String format, Object... arguments) {
        if (!holds) {
            scheduler.fail(format.formatted(arguments), new Throwable());
        }
    }

    public void log(String format, Object... arguments) {
        if (verbose) {
            System.out.printf("%8.3f %-8s %s%n", now() / 1e9, scheduler.life().name, format.formatted(arguments));
        }
    }

    String newId() {
        return "%012x".formatted(random.nextLong() >>> 16);
    }
}
