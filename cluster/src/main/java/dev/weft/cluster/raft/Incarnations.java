package dev.weft.cluster.raft;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Address;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The latest start of a replica at each gateway's address, as far as this gateway has heard. {@link RejoinRule} takes a
 * gateway's earlier lives to be over, but after a machine was cloned one may still run. {@link QuorumCaller} uses this record to
 * make it as good as dead.
 */
final class Incarnations {
    private static final Logger log = Logger.get(Incarnations.class);
    private static final int FORMAT = 1;
    private static final Comparator<Life> ORDER = comparingLong(Life::number).thenComparingLong(Life::lot);

    /** @param lot drawn at random, since two clones may well take the same number */
    record Life(Address address, long number, long lot) {
        Life {
            requireNonNull(address, "address");
        }
    }

    private record Stored(int format, List<Life> lives) {}

    private final Path file;
    private final Map<Address, Life> latest = new HashMap<>();
    private long changes;

    /** A file that cannot be read or written makes this a disk that forgets, as a minority of them may. */
    Incarnations(Path file) {
        this.file = file;
        try {
            if (Files.exists(file)) {
                Json.read(Files.readAllBytes(file), Stored.class)
                        .lives()
                        .forEach(life -> latest.put(life.address(), life));
            }
        } catch (IOException | RuntimeException e) {
            log.warn("Cannot read %s, so it is learned again from the other gateways: %s", file, e.getMessage());
        }
    }

    /** The time only spares an empty disk a second start: a life that turns out to be too early is ended like any other. */
    synchronized Life begin(Address self) {
        long next = latest.containsKey(self) ? latest.get(self).number() + 1 : 0;
        var life = new Life(
                self,
                Math.max(next, System.currentTimeMillis()),
                ThreadLocalRandom.current().nextLong());
        hear(List.of(life));
        return life;
    }

    synchronized void hear(Collection<Life> lives) {
        long before = changes;
        for (Life life : lives) {
            if (!latest.containsKey(life.address()) || ORDER.compare(life, latest.get(life.address())) > 0) {
                latest.put(life.address(), life);
                changes++;
            }
        }
        if (changes > before) {
            save();
        }
    }

    synchronized List<Life> all() {
        return List.copyOf(latest.values());
    }

    synchronized boolean isLatest(Life life) {
        return life.equals(latest.get(life.address()));
    }

    /** Rises whenever a later life is heard of. */
    synchronized long changes() {
        return changes;
    }

    private void save() {
        try {
            DurableFiles.replace(file, Json.toBytes(new Stored(FORMAT, all())));
        } catch (IOException e) {
            log.warn("Cannot write %s: %s", file, e.getMessage());
        }
    }
}
