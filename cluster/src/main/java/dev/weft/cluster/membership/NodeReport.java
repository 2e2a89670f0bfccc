package dev.weft.cluster.membership;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Evidence;
import java.util.Map;
import java.util.Optional;

/**
 * What a node last said of itself.
 *
 * @param bootId differs for each start of the process, so a change means that all in its memory is gone
 * @param reports JSON by name, as given to {@link Membership#publish}
 */
public record NodeReport(String nodeId, String bootId, Map<String, String> reports) {
    static final String EVIDENCE = "health";

    public Evidence evidence() {
        Evidence evidence = report(EVIDENCE, Evidence.class).orElse(Evidence.NONE);
        return SqlReadiness.isExpectedIn(this) ? evidence.admitting(Ailment.STARTING) : evidence;
    }

    public <T> Optional<T> report(String name, Class<T> type) {
        return Optional.ofNullable(reports.get(name)).map(json -> Json.read(json, type));
    }
}
