package dev.weft.training.job.records;

import dev.weft.training.version.Version;
import java.util.Optional;

/**
 * What the held-out rows say about a job that is ending.
 *
 * @param result the latest version with its held-out loss, or a new one that restores the job's best
 * @param objection why the result must not be published
 */
public record HoldoutVerdict(Optional<Version> result, Optional<String> objection) {
    public static final HoldoutVerdict NONE = new HoldoutVerdict(Optional.empty(), Optional.empty());
}
