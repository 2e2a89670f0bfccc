package dev.weft.cluster.raft;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.Timeline.Sighting;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A worker's memory of how far the catalog has come. The worker keeps telling the leading gateway, which judges it by the
 * {@link Timeline}. The memory is also kept in a file, for when the whole cluster is restarted.
 */
public final class Witness implements AutoCloseable {
    static final Endpoint<Testimony, Shown> TESTIFY = new Endpoint<>("catalog.testify", Testimony.class, Shown.class);

    /** Has the worker testify now. It answers with its id if it has saved what it was shown, and otherwise with an empty text. */
    static final Endpoint<Void, String> SUMMON = new Endpoint<>("catalog.summon", Void.class, String.class);

    private static final Logger log = Logger.get(Witness.class);
    static final Duration PERIOD = Duration.ofMillis(500);
    static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int FORMAT = 1;

    /** @param entry the last that the leader had applied, which shows up one that is resumed and goes on under the same mark */
    record Shown(Sighting sighting, EntryId entry) {
        static final Shown NOTHING = new Shown(Sighting.NONE, EntryId.NONE);
    }

    /** @param followedRevision the revision of the worker's own copy of the catalog, which may be newer than the sighting */
    record Testimony(String clusterId, String node, Address address, Shown seen, long followedRevision) {
        boolean contradicts(Snapshot snapshot, History history) {
            return followedRevision > snapshot.revision()
                    || Timeline.lacks(snapshot, seen.sighting)
                    || (seen.entry.term() >= Lineage.startOf(snapshot.revision()) && history.hasTwinOf(seen.entry));
        }

        long newestRevision() {
            return Math.max(followedRevision, seen.sighting.revision());
        }
    }

    /** The checksum keeps a flipped bit, or a file from the node's time in another cluster, from stopping this one. */
    private record Stored(int format, String mark, long revision, Optional<EntryId> entry, int checksum) {
        static Stored of(String clusterId, String mark, long revision, Optional<EntryId> entry) {
            int ofEntry = entry.map(id -> Json.write(id).hashCode()).orElse(0);
            return new Stored(FORMAT, mark, revision, entry, Objects.hash(clusterId, mark, revision) + ofEntry);
        }
    }

    private final Path file;
    private final Supplier<List<Address>> gateways;
    private final Rpc rpc;
    private final Supplier<String> clusterId;
    private final Supplier<Testimony> testimony;
    private final Lock speaking = new ReentrantLock(true);
    private final BackgroundLoop speaker;
    private final BackgroundLoop saver;
    private volatile Shown seen;
    private int gatewayIndex;
    private Shown saved;
    private boolean closed;

    public Witness(
            Path file,
            Supplier<List<Address>> gateways,
            Rpc rpc,
            Supplier<String> clusterId,
            Peer node,
            LongSupplier followedRevision) {
        this.file = file;
        this.gateways = gateways;
        this.rpc = rpc;
        this.clusterId = clusterId;
        this.gatewayIndex = node.id().hashCode();
        this.saved = load();
        this.seen = saved;
        this.testimony =
                () -> new Testimony(clusterId.get(), node.id(), node.address(), seen, followedRevision.getAsLong());
        this.speaker = BackgroundLoop.start("catalog-witness", () -> PERIOD, () -> {
            try {
                testify();
            } catch (RpcException e) {
                log.debug("No gateway took this node's word: %s", e.getMessage());
            }
        });
        // A slow disk must not keep the worker from speaking.
        this.saver = BackgroundLoop.start("catalog-witness-file", () -> PERIOD.multipliedBy(4), this::save);
    }

    /**
     * Tells the leader now, through any gateway, as a worker does before it joins. A node that has never joined has nothing to tell.
     *
     * @throws RpcException if no gateway takes its word
     */
    public void testify() {
        if (clusterId.get().isEmpty()) {
            return;
        }
        speaking.lock();
        try {
            List<Address> candidates = gateways.get();
            for (int left = candidates.size(); left > 0; left--) {
                Address gateway = candidates.get(Math.floorMod(gatewayIndex, candidates.size()));
                try {
                    seen = rpc.call(Peer.at(gateway), TESTIFY, testimony.get(), TIMEOUT);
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

    /** Lets the only gateway ask for this worker's word. */
    public void answerSummonses() {
        rpc.handle(SUMMON, _ -> {
            testify();
            return !clusterId.get().isEmpty() && save() ? testimony.get().node() : "";
        });
    }

    private Shown load() {
        try {
            Stored stored = Json.read(Files.readAllBytes(file), Stored.class);
            return stored != null
                            && stored.equals(Stored.of(clusterId.get(), stored.mark, stored.revision, stored.entry))
                    ? new Shown(new Sighting(stored.mark, stored.revision), stored.entry.orElse(EntryId.NONE))
                    : Shown.NOTHING;
        } catch (IOException | IllegalArgumentException _) {
            // A worker that cannot remember is no witness.
            return Shown.NOTHING;
        }
    }

    private synchronized boolean save() {
        Shown now = seen;
        if (!closed && !now.equals(saved)) {
            try {
                Stored stored = Stored.of(
                        clusterId.get(), now.sighting.mark(), now.sighting.revision(), Optional.of(now.entry));
                DurableFiles.replace(file, Json.toBytes(stored));
                saved = now;
            } catch (IOException e) {
                log.debug("Cannot write %s: %s", file, e.getMessage());
            }
        }
        return now.equals(saved);
    }

    @Override
    public synchronized void close() {
        speaker.close();
        saver.close();
        save();
        closed = true;
    }
}
