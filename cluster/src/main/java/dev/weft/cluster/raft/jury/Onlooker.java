package dev.weft.cluster.raft.jury;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.jury.Timeline.Sighting;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import io.airlift.log.Logger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Every worker's memory of how far the catalog has come. The worker keeps telling the leading gateway, which judges it by the
 * {@link Timeline}.
 */
public final class Onlooker implements AutoCloseable {
    public static final Endpoint<Testimony, Shown> TESTIFY =
            new Endpoint<>("catalog.testify", Testimony.class, Shown.class);

    /** Has the worker testify now, and save what it is shown. */
    public static final Endpoint<Void, Oath> SUMMON = new Endpoint<>("catalog.summon", Void.class, Oath.class);

    private static final Logger log = Logger.get(Onlooker.class);
    static final Duration PERIOD = Duration.ofMillis(500);
    static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** @param entry the last that the leader had applied, which shows up one that is resumed and goes on under the same mark */
    public record Shown(Sighting sighting, EntryId entry) {
        public static final Shown NOTHING = new Shown(Sighting.NONE, EntryId.NONE);
    }

    /** @param followedRevision the revision of the worker's own copy of the catalog, which may be newer than the sighting */
    public record Testimony(String clusterId, String node, Address address, Shown seen, long followedRevision) {
        public boolean contradicts(Snapshot snapshot, History history) {
            return followedRevision > snapshot.revision()
                    || Timeline.lacks(snapshot, seen.sighting)
                    || (seen.entry.term() >= Lineage.startOf(snapshot.revision()) && history.hasTwinOf(seen.entry));
        }

        public long newestRevision() {
            return Math.max(followedRevision, seen.sighting.revision());
        }
    }

    /**
     * @param voucher the worker's id, or an empty text if its disk is empty or fails
     * @param savedRevision is behind what the worker has just been shown, while that is still being written
     */
    public record Oath(String voucher, long savedRevision) {}

    private final OnlookerFile memory;
    private final Supplier<List<Address>> gateways;
    private final Rpc rpc;
    private final Supplier<String> clusterId;
    private final Supplier<Testimony> testimony;
    private final Lock speaking = new ReentrantLock(true);
    private final BackgroundLoop speaker;
    private final BackgroundLoop saver;
    private int gatewayIndex;

    public Onlooker(
            Path file,
            Supplier<List<Address>> gateways,
            Rpc rpc,
            Supplier<String> clusterId,
            Peer node,
            LongSupplier followedRevision) {
        this.memory = new OnlookerFile(file, clusterId);
        this.gateways = gateways;
        this.rpc = rpc;
        this.clusterId = clusterId;
        this.gatewayIndex = node.id().hashCode();
        this.testimony = () ->
                new Testimony(clusterId.get(), node.id(), node.address(), memory.seen(), followedRevision.getAsLong());
        this.speaker = BackgroundLoop.start("catalog-onlooker", () -> PERIOD, () -> {
            try {
                testify();
            } catch (RpcException e) {
                log.debug("No gateway took this node's word: %s", e.getMessage());
            }
        });
        // A slow disk must not keep the worker from speaking.
        this.saver = BackgroundLoop.start("catalog-onlooker-file", () -> PERIOD.multipliedBy(4), memory::save);
    }

    /**
     * Tells the leader now, through any gateway, as a worker does before it joins. A node that has never joined tells only that it is empty.
     *
     * @throws RpcException if no gateway takes its word
     */
    public void testify() {
        speaking.lock();
        try {
            List<Address> candidates = gateways.get();
            for (int left = candidates.size(); left > 0; left--) {
                Address gateway = candidates.get(Math.floorMod(gatewayIndex, candidates.size()));
                try {
                    memory.see(rpc.call(Peer.at(gateway), TESTIFY, testimony.get(), TIMEOUT));
                    return;
                } catch (RpcException e) {
                    gatewayIndex++;
                    if (left == 1) {
                        throw e;
                    }
                }
            }
        } finally {
            speaking.unlock();
        }
    }

    public EntryId lastSeen() {
        return memory.seen().entry();
    }

    /** Lets the only gateway ask for this worker's word. */
    public void answerSummonses() {
        rpc.handle(SUMMON, _ -> {
            testify();
            boolean vouches = !clusterId.get().isEmpty() && memory.tryToSaveWithin(PanelCaller.PATIENCE);
            return new Oath(vouches ? testimony.get().node() : "", memory.savedRevision());
        });
    }

    @Override
    public void close() {
        speaker.close();
        saver.close();
        memory.close();
    }
}
