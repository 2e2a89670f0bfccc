package dev.weft.training.job.protocol;

import dev.weft.executor.RunProfile;
import dev.weft.executor.WorkCounters;
import dev.weft.training.version.IterationLoss;
import dev.weft.training.version.VersionPart;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A node's progress, as it reports it to the driver. It repeats whatever the driver has not acknowledged.
 *
 * @param finished the last iteration of which this node has done its share
 * @param saveStandstillMillis for how long the save that is under way has not moved, which is empty if none is
 */
public record ProgressReport(
        RunId run,
        String node,
        long finished,
        List<IterationLoss> losses,
        List<Saved> saved,
        OptionalLong saveStandstillMillis,
        Optional<NodeFailure> failure,
        Optional<RunProfile> profile,
        WorkCounters exertion) {
    public ProgressReport {
        losses = List.copyOf(losses);
        saved = List.copyOf(saved);
    }

    /** @param part empty if the node holds none of the state */
    public record Saved(long version, Optional<VersionPart> part, long millis) {}
}
