package dev.weft.cluster.raft;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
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
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A worker's memory of how far the catalog of a cluster's only gateway has come. The worker keeps telling the gateway,
 * whose {@link Witnesses} judge it. The memory is also kept in a file, for when the whole cluster is restarted.
 */
public final class Witness implements AutoCloseable {
    public static final Endpoint<Testimony, Sighting> TESTIFY =
            new Endpoint<>("catalog.testify", Testimony.class, Sighting.class);

    private static final Logger log = Logger.get(Witness.class);
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int FORMAT = 1;

    /** A revision, and the gateway's process that showed it. */
    public record Sighting(String process, long revision) {
        static final Sighting NONE = new Sighting("", 0);
    }

    /** @param followedRevision the revision of the worker's own copy of the catalog, from whichever process */
    public record Testimony(String clusterId, String node, Sighting seen, long followedRevision) {}

    /** The checksum keeps a flipped bit from stopping the cluster. */
    private record Stored(int format, String process, long revision, int checksum) {
        static Stored of(String process, long revision) {
            return new Stored(FORMAT, process, revision, Objects.hash(process, revision));
        }
    }

    private final Path file;
    private final Address gateway;
    private final Rpc rpc;
    private final Supplier<Testimony> testimony;
    private final BackgroundLoop speaker;
    private final BackgroundLoop saver;
    private volatile Sighting seen;
    private Sighting saved;
    private boolean closed;

    public Witness(
            Path file,
            Address gateway,
            Rpc rpc,
            Supplier<String> clusterId,
            String node,
            LongSupplier followedRevision) {
        this.file = file;
        this.gateway = gateway;
        this.rpc = rpc;
        this.saved = clusterId.get().isEmpty() ? Sighting.NONE : load(file);
        this.seen = saved;
        this.testimony = () -> new Testimony(clusterId.get(), node, seen, followedRevision.getAsLong());
        this.speaker = BackgroundLoop.start("catalog-witness", () -> PERIOD, this::testify);
        // A slow disk must not keep the worker from speaking.
        this.saver = BackgroundLoop.start("catalog-witness-file", () -> PERIOD.multipliedBy(4), this::save);
    }

    /** Tells the gateway now, as a worker does before it asks for any change. */
    public void testify() {
        synchronized (testimony) {
            try {
                seen = rpc.call(Peer.at(gateway), TESTIFY, testimony.get(), TIMEOUT);
            } catch (RpcException e) {
                log.debug("The gateway did not take this node's word: %s", e.getMessage());
            }
        }
    }

    private static Sighting load(Path file) {
        try {
            Stored stored = Json.read(Files.readAllBytes(file), Stored.class);
            return stored != null && stored.equals(Stored.of(stored.process, stored.revision))
                    ? new Sighting(stored.process, stored.revision)
                    : Sighting.NONE;
        } catch (IOException | IllegalArgumentException _) {
            // A worker that cannot remember is no witness.
            return Sighting.NONE;
        }
    }

    private synchronized void save() {
        Sighting now = seen;
        if (!closed && !now.equals(saved)) {
            try {
                DurableFiles.replace(file, Json.toBytes(Stored.of(now.process, now.revision)));
                saved = now;
            } catch (IOException e) {
                log.debug("Cannot write %s: %s", file, e.getMessage());
            }
        }
    }

    @Override
    public synchronized void close() {
        speaker.close();
        saver.close();
        save();
        closed = true;
    }
}
