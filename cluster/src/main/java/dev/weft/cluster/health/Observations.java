package dev.weft.cluster.health;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.health.Evidence.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Where the parts of a node leave their {@link Evidence}. Suppliers are asked at each heartbeat, and must not block. */
public final class Observations {
    /** An accusation is repeated for long enough to reach every gateway. */
    private static final Duration ACCUSATION_TIME = Duration.ofSeconds(2);

    private final Clock clock;
    private final List<Supplier<Optional<Ailment>>> admissions = new ArrayList<>();
    private final Map<Measure, Supplier<Optional<Reading>>> meters = new EnumMap<>(Measure.class);
    private final Map<String, Accusation> accusations = new TreeMap<>();

    private record Accusation(String deed, Deadline repeatedUntil) {}

    public Observations(Clock clock) {
        this.clock = clock;
    }

    /** Adds a part of this node that knows by itself when it cannot work. */
    public synchronized void watch(Supplier<Optional<Ailment>> part) {
        admissions.add(part);
    }

    public synchronized void measure(Measure measure, Supplier<Optional<Reading>> meter) {
        meters.put(measure, meter);
    }

    /**
     * Says that a job has failed through a node that is still up. Jobs then keep off it for a time that doubles with each
     * relapse, or until it restarts.
     *
     * @param deed such as "it made no progress in saving a version"
     */
    public synchronized void accuse(String node, String deed) {
        accusations.put(node, new Accusation(deed, Deadline.after(ACCUSATION_TIME, clock)));
    }

    public synchronized Evidence evidence() {
        Map<Measure, Reading> readings = new EnumMap<>(Measure.class);
        meters.forEach((measure, meter) -> meter.get().ifPresent(reading -> readings.put(measure, reading)));
        accusations.values().removeIf(accusation -> accusation.repeatedUntil().passed());
        Map<String, String> deeds = new TreeMap<>();
        accusations.forEach((node, accusation) -> deeds.put(node, accusation.deed()));
        return new Evidence(
                admissions.stream().flatMap(part -> part.get().stream()).toList(), readings, deeds);
    }
}
