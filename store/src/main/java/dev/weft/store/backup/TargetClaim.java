package dev.weft.store.backup;

import com.google.common.collect.Comparators;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The right to change an archive. A writer puts a mark into {@code writers/} and then looks for others, so of two at least one sees its
 * rival. It waits for a rival of its own cluster whose gateway vouches for it, and deletes the mark of any other. A writer that was wrongly
 * taken for dead finds its mark gone, and stops. Every node looks for the mark too, which shows that it shares the target.
 */
public final class TargetClaim implements AutoCloseable {
    static final Endpoint<String, Boolean> IS_HELD = new Endpoint<>("backup.is-held", String.class, Boolean.class);

    static final String WRITERS = "writers";
    private static final Duration RENEWAL = Duration.ofSeconds(30);
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(10);

    /** Another cluster cannot be asked, so its writer counts as dead once it has given no sign for this long. */
    private static final Duration STRANGERS_SILENCE = Duration.ofMinutes(5);

    /** The end of the name of a second item, which is renewed. Renewing the mark itself could bring back one that a rival has deleted. */
    private static final String SIGN = ".sign";

    private final Movers movers;
    private final ClusterNode cluster;
    private final Archive archive;
    private final String id;
    private final String name;
    private Deadline renewal;

    private TargetClaim(Movers movers, Archive archive) {
        this.movers = movers;
        this.cluster = movers.cluster;
        this.archive = archive;
        this.id = HexFormat.of().toHexDigits(movers.random.nextLong());
        this.name = String.join(".", cluster.clusterId(), cluster.self().id(), id);
        this.renewal = Deadline.after(RENEWAL, cluster.clock());
    }

    static TargetClaim take(Movers movers, Archive archive, Headway headway) throws IOException {
        archive.establish();
        while (true) {
            var claim = new TargetClaim(movers, archive);
            boolean taken = false;
            try {
                taken = claim.tryToTake();
            } finally {
                if (!taken) {
                    claim.close();
                }
            }
            if (taken) {
                return claim;
            }
            movers.pause(headway);
        }
    }

    private boolean tryToTake() throws IOException {
        movers.claims.add(id);
        archive.target().put(mark(), new byte[0]);
        Map<String, Instant> signs = new TreeMap<>();
        archive.target()
                .list(WRITERS, item -> signs.merge(item.name().replace(SIGN, ""), item.modified(), Comparators::max));
        Instant now = signs.remove(name);
        if (now == null) {
            return false;
        }
        for (var rival : signs.entrySet()) {
            List<String> parts = List.of(rival.getKey().split("\\.", -1));
            if (parts.size() != 3) {
                continue;
            }
            if (!parts.getFirst().equals(cluster.clusterId())) {
                if (rival.getValue().plus(STRANGERS_SILENCE).isAfter(now)) {
                    throw new ClusterException("Another cluster is writing to %s, or was in the last %d minutes"
                            .formatted(archive.address(), STRANGERS_SILENCE.toMinutes()));
                }
            } else if (isHeld(parts.get(1), parts.get(2)).orElse(false)) {
                return false;
            }
            release(rival.getKey());
        }
        return true;
    }

    /** Whether the writer of this name is this cluster's, and its own gateway says that it has ended. */
    boolean hasSurelyEnded(String writer) {
        List<String> parts = List.of(writer.split("\\.", -1));
        return parts.size() == 3
                && parts.getFirst().equals(cluster.clusterId())
                && !isHeld(parts.get(1), parts.get(2)).orElse(true);
    }

    /** Empty if the gateway does not answer. */
    private Optional<Boolean> isHeld(String node, String claim) {
        try {
            return cluster.membership()
                    .member(node)
                    .map(gateway -> cluster.rpc().call(gateway, IS_HELD, claim, ANSWER_WAIT));
        } catch (RpcException _) {
            return Optional.empty();
        }
    }

    /** The name of an item that exists for as long as the claim holds, and only in this target. */
    public String mark() {
        return WRITERS + "/" + name;
    }

    void check() throws IOException {
        if (!archive.target().has(mark())) {
            throw new ClusterException(
                    "Another writer has taken over %s, so this one has stopped".formatted(archive.address()));
        }
        renew();
    }

    /** Shows other clusters that this writer lives, if that is due. */
    public void renew() {
        if (isRenewalDue()) {
            try {
                archive.target().put(mark() + SIGN, new byte[0]);
            } catch (IOException _) {
                // If the target stays out of reach, the work itself fails.
            }
        }
    }

    private synchronized boolean isRenewalDue() {
        boolean due = renewal.passed();
        if (due) {
            renewal = Deadline.after(RENEWAL, cluster.clock());
        }
        return due;
    }

    private void release(String writer) throws IOException {
        archive.target().delete(WRITERS + "/" + writer);
        archive.target().delete(WRITERS + "/" + writer + SIGN);
    }

    @Override
    public void close() {
        movers.claims.remove(id);
        try {
            release(name);
        } catch (IOException _) {
            // The next writer deletes the mark.
        }
    }
}
