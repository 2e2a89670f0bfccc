package dev.weft.cluster;

import com.google.common.collect.EvictingQueue;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.health.Evidence.Reading;
import dev.weft.cluster.health.Measure;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Times a megabyte to a few other nodes and back. Only the best time counts, since any one peer may be slow or busy
 * itself, and what all the paths share is this node's link.
 */
final class LinkMonitor implements AutoCloseable {
    /** Takes any bytes, and answers with as many as it is asked for. */
    private static final Endpoint<Integer, Void> TRANSFER =
            new Endpoint<>("member.transfer", Integer.class, Void.class);

    private static final int BYTES = 1_000_000;
    private static final int PEERS_MAX = 3;
    private static final Duration CALM_PAUSE = Duration.ofSeconds(5);
    private static final Duration DOUBTFUL_PAUSE = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** A lasting slowness is probed closely only until the judge has had its proof, since the probes burden the link. */
    private static final int DOUBTFUL_ROUNDS_MAX = 10;

    /** The judge hears the best of so many rounds, since two unlucky ones at the calm pace would be proof enough for it. */
    private static final int ROUNDS_REMEMBERED = 3;

    /** How many round trips TCP needs to get a megabyte under way after a pause, however fast the link is. */
    private static final int SLOW_START_ROUND_TRIPS = 8;

    private final Membership membership;
    private final Rpc rpc;
    private final ByteBuffer filler = ByteBuffer.allocate(BYTES);
    private final Map<String, Double> roundTripMillisByPeer = new HashMap<>();
    private final Queue<Reading> recent = EvictingQueue.create(ROUNDS_REMEMBERED);
    private final BackgroundLoop loop;
    private volatile Optional<Reading> last = Optional.empty();
    private double bestEverMillis = Double.POSITIVE_INFINITY;
    private int doubtfulRounds;

    LinkMonitor(Membership membership, Rpc rpc) {
        this.membership = membership;
        this.rpc = rpc;
        rpc.handleWithBytes(TRANSFER, request -> new RpcMessage<>(null, filler.slice(0, request.value())));
        membership.observations().measure(Measure.TRANSFER, () -> last);
        loop = BackgroundLoop.start("link-monitor", this::pause, this::look);
    }

    private Duration pause() {
        return doubtfulRounds > 0 && doubtfulRounds <= DOUBTFUL_ROUNDS_MAX ? DOUBTFUL_PAUSE : CALM_PAUSE;
    }

    private void look() {
        double best = Double.POSITIVE_INFINITY;
        for (Member peer : peers()) {
            best = Math.min(best, transferMillis(peer));
            bestEverMillis = Math.min(bestEverMillis, best);
            if (Measure.TRANSFER.isHarmless(best) || (last.isPresent() && best < 2 * bestEverMillis)) {
                doubtfulRounds = 0;
                record(best);
                return;
            }
        }
        doubtfulRounds++;
        if (Double.isFinite(best)) {
            record(best);
        } else {
            last = Optional.empty();
        }
    }

    private void record(double millis) {
        boolean excused =
                !Measure.TRANSFER.isHarmless(millis) && (isDistanceToBlame(millis) || isProcessorToBlame(millis));
        recent.add(new Reading(millis, excused));
        last = recent.stream().min(Comparator.comparingDouble(Reading::millis));
    }

    /** Distance only excuses a time. Taking it off would leave most nodes at zero, and any other would then stand out. */
    private boolean isDistanceToBlame(double millis) {
        return roundTripMillisByPeer.values().stream()
                .allMatch(roundTrip -> 2 * SLOW_START_ROUND_TRIPS * roundTrip > millis);
    }

    /** A call to itself needs no link. If that is nearly as slow, the node is busy, or its cipher is not compiled yet. */
    private boolean isProcessorToBlame(double millis) {
        return 3 * transferMillis(membership.self()) > millis;
    }

    /** The next nodes in the order of ids, so that each is probed by as few, and those of other machines in this rack first. */
    private List<Member> peers() {
        Member self = membership.self();
        List<Member> ring = new ArrayList<>(membership.members());
        Collections.rotate(ring, -ring.indexOf(self));
        List<Member> peers = ring.stream()
                .filter(member -> !member.id().equals(self.id()) && membership.isFitFor(Duty.READS, member.id()))
                .sorted(Comparator.comparing((Member member) -> member.machine().equals(self.machine()))
                        .thenComparing(member -> !member.rack().equals(self.rack())))
                .limit(PEERS_MAX)
                .toList();
        roundTripMillisByPeer.keySet().removeIf(id -> membership.member(id).isEmpty());
        return peers;
    }

    /** The time in the slower direction. It is infinite without an answer. */
    private double transferMillis(Member peer) {
        try {
            roundTripMillisByPeer.merge(peer.id(), Math.min(time(peer, 0, 0), time(peer, 0, 0)), Math::min);
            return Math.max(time(peer, BYTES, 0), time(peer, 0, BYTES));
        } catch (RpcException _) {
            return Double.POSITIVE_INFINITY;
        }
    }

    private double time(Member peer, int bytesOut, int bytesBack) {
        long start = System.nanoTime();
        rpc.exchange(peer, TRANSFER, new RpcMessage<>(bytesBack, filler.slice(0, bytesOut)), TIMEOUT);
        return (System.nanoTime() - start) / 1e6;
    }

    @Override
    public void close() {
        loop.close();
    }
}
