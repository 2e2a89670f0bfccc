package dev.weft.training.model;

import java.util.Map;

/**
 * Which of a model's results are kept, and which are good enough to be published.
 *
 * @param keepJobs the last version of each of this many jobs is kept
 * @param margin by what share a version's held-out loss may exceed that of the published version, and still replace it
 */
public record PublishingOptions(int keepJobs, double margin) {
    static final PublishingOptions DEFAULTS = new PublishingOptions(7, 0.02);
    private static final int KEEP_JOBS_MAX = 1000;

    static PublishingOptions from(OptionValues values) {
        return new PublishingOptions(
                values.whole("keep_jobs", 0, KEEP_JOBS_MAX).orElse(DEFAULTS.keepJobs),
                values.number("publish_margin", margin -> margin >= 0, "a number of at least 0")
                        .orElse(DEFAULTS.margin));
    }

    void addTo(Map<String, Object> values) {
        values.put("keep_jobs", (long) keepJobs);
        if (values.containsKey("holdout")) {
            values.put("publish_margin", margin);
        }
    }
}
