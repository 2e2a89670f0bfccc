package dev.weft.cluster.raft;

import com.google.common.collect.Comparators;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The catalog's time of day, which is the median of the gateways' wall clocks. Another gateway's clock runs on from its last
 * reading, so it still counts while that gateway is down.
 */
final class GatewayClocks implements InstantSource {
    static final Endpoint<Readings, Readings> COMPARE = new Endpoint<>("raft.clocks", Readings.class, Readings.class);
    static final Duration PERIOD = Duration.ofSeconds(1);

    /** An answer that takes longer says too little about a clock. */
    static final Duration TIMEOUT = Duration.ofMillis(500);

    /** The bounds between which a gateway's clock stands. */
    record Reading(Address gateway, Instant earliest, Instant latest) {
        private Reading later(long leastNanos, long mostNanos) {
            return new Reading(gateway, earliest.plusNanos(leastNanos), latest.plusNanos(mostNanos));
        }

        /** Moves only as far as a newer reading demands, so a slow answer does not blur what quick ones have shown. */
        private Reading within(Reading newer) {
            return new Reading(gateway, newer.nearestTo(earliest), newer.nearestTo(latest));
        }

        private Instant nearestTo(Instant time) {
            return Comparators.max(earliest, Comparators.min(time, latest));
        }
    }

    record Readings(List<Reading> all) {}

    private final Address self;
    private final InstantSource wall;
    private final Clock clock;

    /** What the others' clocks showed when our monotonic one showed zero. */
    private final Map<Address, Reading> others = new ConcurrentHashMap<>();

    GatewayClocks(Address self, InstantSource wall, Clock clock) {
        this.self = self;
        this.wall = wall;
        this.clock = clock;
    }

    /** This is the gateway's own clock, unless most of the clocks that it knows are surely ahead of that, or behind. */
    @Override
    public Instant instant() {
        List<Reading> readings = readings().all;
        Instant own = readings.getFirst().earliest;
        List<Instant> times = readings.stream()
                .map(reading -> reading.nearestTo(own))
                .sorted()
                .toList();
        return new Reading(self, times.get((times.size() - 1) / 2), times.get(times.size() / 2)).nearestTo(own);
    }

    /** Reads the clocks of these gateways, and forgets all others. */
    void compareWith(List<Address> gateways, BiFunction<Address, Readings, Readings> ask) {
        for (Address gateway : gateways) {
            if (!gateway.equals(self)) {
                try {
                    read(gateway, ask);
                } catch (ClusterException _) {
                    // Its last reading stands.
                }
            }
        }
        others.keySet().retainAll(gateways);
    }

    /** Answers another gateway's comparison. */
    Readings answer(Readings theirs) {
        long nanos = clock.nanos();
        theirs.all.forEach(reading -> takeOnTrust(reading.later(-nanos, TIMEOUT.toNanos() - nanos)));
        return readings();
    }

    private void read(Address gateway, BiFunction<Address, Readings, Readings> ask) {
        long asked = clock.nanos();
        Readings theirs = ask.apply(gateway, readings());
        long answered = clock.nanos();
        if (answered - asked > TIMEOUT.toNanos()) {
            return;
        }
        for (Reading reading : theirs.all) {
            if (reading.gateway.equals(gateway)) {
                others.merge(gateway, reading.later(-answered, -asked), Reading::within);
            } else {
                takeOnTrust(reading.later(-answered, -asked));
            }
        }
    }

    /** A gateway that has just started goes by hearsay for the clocks that it has not read itself. */
    private void takeOnTrust(Reading reading) {
        if (!reading.gateway.equals(self)) {
            others.putIfAbsent(reading.gateway, reading);
        }
    }

    /** All clocks as of now, our own first. */
    private Readings readings() {
        long before = clock.nanos();
        Instant own = wall.instant();
        long after = clock.nanos();
        return new Readings(Stream.concat(
                        Stream.of(new Reading(self, own, own)),
                        others.values().stream().map(reading -> reading.later(before, after)))
                .toList());
    }
}
