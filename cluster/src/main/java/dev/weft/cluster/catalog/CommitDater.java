package dev.weft.cluster.catalog;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Json;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The leader's source of each {@link CommitDate}, which notices a {@link SetBack}. */
public final class CommitDater {
    /** The gateways know each other's clocks no better, so a shorter step counts only if it passes a moment that was read. */
    private static final long STEP_MILLIS_MIN = 1000;

    /** A date, with the record that must be committed along with it. */
    public record Stamp(Instant date, Optional<SetBack> setBack) {
        public byte[] putOn(CommitDate place, byte[] transaction) {
            byte[] dated = place.fillIn(transaction, date);
            return setBack.map(step ->
                            new Transaction.Put(SetBack.PREFIX + place.requestId(), Json.write(step), List.of()))
                    .map(put -> Json.toBytes(Json.read(dated, Transaction.class).putting(put)))
                    .orElse(dated);
        }
    }

    private final InstantSource time;
    private final Clock clock;
    private final Supplier<Snapshot> latest;

    /** The least that the time showed when the monotonic clock showed zero, by the last reading. */
    private Optional<Instant> origin = Optional.empty();

    private long beforeLastStep = Long.MIN_VALUE;

    public CommitDater(InstantSource time, Clock clock, Supplier<Snapshot> latest) {
        this.time = time;
        this.clock = clock;
        this.latest = latest;
    }

    /** The catalog's time, to the millisecond. */
    public synchronized Instant now() {
        long before = clock.millis();
        long now = time.millis();
        long expected = origin.map(start -> start.toEpochMilli() + before).orElse(now);
        if (expected - now > STEP_MILLIS_MIN) {
            beforeLastStep = expected;
        }
        origin = Optional.of(Instant.ofEpochMilli(now - clock.millis()));
        return Instant.ofEpochMilli(now);
    }

    public synchronized Stamp stamp() {
        long date = now().toEpochMilli();
        Snapshot snapshot = latest.get();
        var step = new SetBack(
                Math.max(beforeLastStep, date),
                date,
                ReadMoments.in(snapshot).stream()
                        .filter(span -> span.last() >= date)
                        .toList());
        return new Stamp(Instant.ofEpochMilli(date), step.addsTo(snapshot) ? Optional.of(step) : Optional.empty());
    }
}
