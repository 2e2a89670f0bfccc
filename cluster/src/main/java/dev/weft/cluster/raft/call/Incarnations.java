package dev.weft.cluster.raft.call;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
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
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The latest incarnation of the replica at each gateway's address, as far as this node has heard. Each start of a
 * replica is a new incarnation. {@code RejoinRule} takes a gateway's earlier incarnations to be over, but after a
 * machine was cloned one may still run. {@link QuorumCaller} uses this record to ignore such a one.
 */
public final class Incarnations {
    public static final String FILE_NAME = "lives.json";

    private static final Logger log = Logger.get(Incarnations.class);
    private static final int FORMAT = 1;
    private static final Comparator<Incarnation> ORDER =
            comparingLong(Incarnation::number).thenComparingLong(Incarnation::lot);

    /**
     * One start of a replica.
     *
     * @param lot a random number that breaks ties, since two clones may well take the same number
     */
    public record Incarnation(Address address, long number, long lot) {
        public Incarnation {
            requireNonNull(address, "address");
        }
    }

    private record Stored(int format, @JsonProperty("lives") List<Incarnation> incarnations) {}

    private final Path file;
    private final Map<Address, Incarnation> latest = new HashMap<>();
    private final Map<Address, Incarnation> lastButOne = new HashMap<>();
    private long changes;

    /**
     * Loads the record from a file. If that cannot be read or written, this gateway counts as one whose disk has
     * forgotten, which a minority of the gateways may do.
     */
    public Incarnations(Path file) {
        this.file = file;
        try {
            if (Files.exists(file)) {
                Json.read(Files.readAllBytes(file), Stored.class)
                        .incarnations()
                        .forEach(incarnation -> latest.put(incarnation.address(), incarnation));
            }
        } catch (IOException | RuntimeException e) {
            log.warn("Cannot read %s, so it is learned again from the other gateways: %s", file, e.getMessage());
        }
    }

    /**
     * Starts a new incarnation of this gateway. Its number is at least the current time, but only to spare an empty
     * disk a second start: an incarnation whose number turns out too low is superseded like any other.
     */
    synchronized Incarnation begin(Address self) {
        long next = latest.containsKey(self) ? latest.get(self).number() + 1 : 0;
        var incarnation = new Incarnation(
                self,
                Math.max(next, System.currentTimeMillis()),
                ThreadLocalRandom.current().nextLong());
        hear(List.of(incarnation));
        return incarnation;
    }

    public synchronized void hear(Collection<Incarnation> lives) {
        long before = changes;
        for (Incarnation incarnation : lives) {
            if (!latest.containsKey(incarnation.address())
                    || ORDER.compare(incarnation, latest.get(incarnation.address())) > 0) {
                Optional.ofNullable(latest.put(incarnation.address(), incarnation))
                        .ifPresent(earlier -> lastButOne.put(earlier.address(), earlier));
                changes++;
            }
        }
        if (changes > before) {
            save();
        }
    }

    public synchronized List<Incarnation> all() {
        return List.copyOf(latest.values());
    }

    synchronized boolean isLatest(Incarnation incarnation) {
        return incarnation.equals(latest.get(incarnation.address()));
    }

    /** Whether this process has heard of just one later incarnation at that address. */
    public synchronized boolean isLastButOne(Incarnation incarnation) {
        return incarnation.equals(lastButOne.get(incarnation.address()));
    }

    /** A counter that rises whenever this gateway hears of a later incarnation. */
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
