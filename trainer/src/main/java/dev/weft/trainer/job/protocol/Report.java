package dev.weft.trainer.job.protocol;

import dev.weft.trainer.exec.Exertion;
import dev.weft.trainer.exec.Profile;
import dev.weft.trainer.version.Loss;
import dev.weft.trainer.version.Part;
import java.util.List;
import java.util.Optional;

/**
 * A node's news. It repeats whatever the driver has not acknowledged.
 *
 * @param finished the last iteration of which this node has done its share
 */
public record Report(
        RunId run,
        String node,
        long finished,
        List<Loss> losses,
        List<Saved> saved,
        Optional<Failure> failure,
        Optional<Profile> profile,
        Exertion exertion) {
    public Report {
        losses = List.copyOf(losses);
        saved = List.copyOf(saved);
    }

    /** @param part empty if the node holds none of the state */
    public record Saved(long version, Optional<Part> part, long millis) {}
}
