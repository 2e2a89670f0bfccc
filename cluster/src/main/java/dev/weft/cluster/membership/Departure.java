package dev.weft.cluster.membership;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.health.Ailment;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells the gateways what a node whose {@link Absence} was announced must still finish before it can be stopped at no cost. */
public final class Departure {
    private static final String REPORT = "departure";
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final String NEWS = "the other nodes to hear of it";

    /** Longer than the news takes to reach every node, and than work that was placed before then takes to arrive. */
    private static final Duration NEWS_TIME = Duration.ofSeconds(2);

    private record Report(Optional<String> waitsFor) {}

    private final Membership membership;
    private final Supplier<Optional<String>> unfinished;
    private Deadline newsHasSpread = Deadline.after(NEWS_TIME);
    private volatile Optional<Report> report = Optional.empty();

    private Departure(Membership membership, Supplier<Optional<String>> unfinished) {
        this.membership = membership;
        this.unfinished = unfinished;
    }

    /** @param unfinished completes "waits for", if this node has work. It is asked only while the node is to leave */
    public static Registration publish(Membership membership, Supplier<Optional<String>> unfinished) {
        var departure = new Departure(membership, unfinished);
        membership.publish(REPORT, () -> departure.report);
        return BackgroundLoop.start("departure", () -> PERIOD, departure::look);
    }

    /** What a node that is to leave waits for, if it still runs. Only gateways can tell. */
    public static Optional<String> waitsFor(Membership membership, String node) {
        return membership
                .lastReport(node)
                .flatMap(last -> last.report(REPORT, Report.class)
                        .orElse(new Report(Optional.of(NEWS)))
                        .waitsFor());
    }

    private void look() {
        if (!membership.verdict(membership.self().id()).has(Ailment.AWAY)) {
            newsHasSpread = Deadline.after(NEWS_TIME);
        }
        report = newsHasSpread.passed() ? Optional.of(new Report(unfinished.get())) : Optional.empty();
    }
}
