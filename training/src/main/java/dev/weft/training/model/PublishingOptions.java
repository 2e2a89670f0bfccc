package dev.weft.training.model;

import java.util.Map;
import java.util.Optional;

/**
 * Which of a model's results are kept, and which are good enough to be published.
 *
 * @param keepJobs the last version of each of this many jobs is kept
 * @param margin by what share a version's held-out loss may exceed that of the published version, and still replace it
 * @param skippedShareMax of the rows that a job may skip beyond the usual, and still be published, if the user has set that
 */
public record PublishingOptions(int keepJobs, double margin, Optional<Double> skippedShareMax) {
    static final PublishingOptions DEFAULTS = new PublishingOptions(7, 0.02, Optional.empty());
    private static final int KEEP_JOBS_MAX = 1000;

    static PublishingOptions from(OptionValues values) {
        return new PublishingOptions(
                values.whole("keep_jobs", 0, KEEP_JOBS_MAX).orElse(DEFAULTS.keepJobs),
                values.number("publish_margin", margin -> margin >= 0, "a number of at least 0")
                        .orElse(DEFAULTS.margin),
                values.number("max_skipped_share", share -> share >= 0 && share <= 1, "a number from 0 to 1"));
    }

    void addTo(Map<String, Object> values) {
        values.put("keep_jobs", (long) keepJobs);
        skippedShareMax.ifPresent(share -> values.put("max_skipped_share", share));
        if (values.containsKey("holdout")) {
            values.put("publish_margin", margin);
        }
    }
}
