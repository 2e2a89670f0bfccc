package dev.weft.cluster.health;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one node tells the {@link Judge} with each heartbeat.
 *
 * @param admitted what the node knows to be wrong with itself
 * @param accusations the nodes through which a job has just failed, each with what it did
 */
public record Evidence(List<Ailment> admitted, Map<Measure, Reading> readings, Map<String, String> accusations) {
    public static final Evidence NONE = new Evidence(List.of(), Map.of(), Map.of());

    /** @param busy whether the node's own work explains a time of this length, which then is not held against it */
    public record Reading(double millis, boolean busy) {}

    public Evidence admitting(Ailment ailment) {
        return new Evidence(Stream.concat(admitted.stream(), Stream.of(ailment)).toList(), readings, accusations);
    }
}
