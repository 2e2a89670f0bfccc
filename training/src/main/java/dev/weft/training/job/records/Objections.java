package dev.weft.training.job.records;

import dev.weft.language.network.StandardNetwork.Task;
import dev.weft.training.model.Model;
import dev.weft.training.version.Standing;
import dev.weft.training.version.Version;
import java.util.Locale;
import java.util.Optional;

/** The reasons not to publish a job's result that need no held-out rows. Anyone who sees the job may read them. */
final class Objections {
    /** A class that the model lacks is never a matter of course, and may be all that is left of a rare one. */
    private static final double UNKNOWN_LABELS_MAX = 0.02;

    /** Labels that arrive late are common, and their share varies from night to night. */
    private static final double RISE_OF_UNLABELLED_MAX = 0.1;

    private Objections() {}

    static Optional<String> to(Version result, Model model, Optional<Version> published) {
        if (result.isUntrained()) {
            return Optional.of(Standing.Flaw.UNTRAINED.of(result.number()));
        }
        if (result.standing().unmoved() && result.origin().isEmpty()) {
            return Optional.of(
                    "The job moved no weight, so version %d has learned nothing new; look at learning_rate, decay_iterations and decay_to"
                            .formatted(result.number()));
        }
        if (result.standing().unknownShare().isEmpty()) {
            return Optional.of("It is not known how many rows were skipped for version %d; ALTER MODEL can PUBLISH it"
                    .formatted(result.number()));
        }
        return toSkippedRows(result.standing(), model, published);
    }

    private static Optional<String> toSkippedRows(Standing result, Model model, Optional<Version> published) {
        Optional<Double> limit = model.options().publishing().skippedShareMax();
        float unknown = result.unknownShare().orElseThrow();
        if (unknown > limit.orElse(UNKNOWN_LABELS_MAX).floatValue()) {
            boolean amounts = model.options().task() == Task.REGRESSION;
            return Optional.of(String.format(
                    Locale.ROOT,
                    "The job skipped %.1f%% of the labelled rows, %s; mend their labels, or REFIT the model to learn the new %s, or raise max_skipped_share",
                    100 * unknown,
                    amounts
                            ? "whose label lies far beyond all that the model was created with"
                            : "whose class the model lacks",
                    amounts ? "range" : "classes"));
        }
        double unlabelled = result.unlabelledShare();
        double usual = Math.max(
                model.inputs().usualSkippedShare(),
                published.map(version -> version.standing().unlabelledShare()).orElse(0f));
        // A published version's share was counted as tonight's is, but the model's may be from a smaller sample.
        double allowed = published.isPresent() ? usual : model.inputs().usualSkippedShareMax();
        if (unlabelled > (float) (allowed + limit.orElse(RISE_OF_UNLABELLED_MAX))) {
            return Optional.of(String.format(
                    Locale.ROOT,
                    "The job skipped %.1f%% of the rows for a NULL label, where %.1f%% is usual; mend the labels, or ALTER MODEL %s PUBLISH to make that the usual share",
                    100 * unlabelled,
                    100 * usual,
                    model.name()));
        }
        return Optional.empty();
    }
}
