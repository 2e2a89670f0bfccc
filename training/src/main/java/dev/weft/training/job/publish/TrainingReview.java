package dev.weft.training.job.publish;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Store;
import dev.weft.training.encoding.ClassSizes;
import dev.weft.training.encoding.ConstantLoss;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.TrainedLabels;
import dev.weft.training.job.records.Job;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelOptions;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.IterationLoss;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Judges a result by what its job saw in training: its batches' losses, and its counts by class. A low loss on trained rows proves
 * nothing, but a high one does. See journal/measuring-a-night.md.
 */
final class TrainingReview {
    /** A result may lose so many times what a constant does, since dropout and the last steps' noise are in a batch's loss. */
    private static final double TIMES_A_CONSTANT = 1.5;

    /** The same for the published version, on the first batches that came after it. */
    private static final double TIMES_A_CONSTANT_AT_FIRST = 1.25;

    private static final int FIRST_ITERATIONS = 3;
    private static final int LAST_ITERATIONS_MAX = 50;

    private final Store store;
    private final Validator validator;
    private final Snapshot snapshot;
    private final Job job;
    private final TrainingRecipe recipe;
    private final Model model;

    TrainingReview(Store store, Validator validator, Snapshot snapshot, Job job) {
        this.store = store;
        this.validator = validator;
        this.snapshot = snapshot;
        this.job = job;
        recipe = job.recipe().orElseThrow();
        model = recipe.model();
    }

    /** For a model that has no held-out rows. */
    Optional<String> objection() {
        return Versions.latest(snapshot, model)
                .filter(result -> job.hasMade(result) && !result.isUntrained())
                .flatMap(result -> constant()
                        .flatMap(constant -> toConstancy(result, constant)
                                .or(() -> toLastLosses(result, constant))
                                .or(() -> toFirstLosses(result, constant)))
                        .or(() -> toLostClass(result)));
    }

    /** A quantile may be constant where the mean is not, and the loss of a program of one's own may be anything. */
    private Optional<ConstantLoss> constant() {
        ModelOptions options = model.options();
        return job.counts()
                .flatMap(RowCounts::constantLoss)
                .filter(_ -> options.network().isPresent() && options.quantile() == 0);
    }

    /** A result whose training loss has beaten the constant is none, so most jobs score nothing for this. */
    private Optional<String> toConstancy(Version result, ConstantLoss constant) {
        return result.smoothedLoss()
                .filter(_ -> !hasBeaten(result, constant) && validator.ignoresItsInputs(recipe, result))
                .map(_ ->
                        "Version %d predicts nearly the same for every row, although the label plainly depends on the inputs; train for longer, or try optimizer = 'adam' or a lower learning_rate"
                                .formatted(result.number()));
    }

    private boolean hasBeaten(Version version, ConstantLoss constant) {
        double rows = model.options().batchSize() * IterationLoss.iterationsSmoothedAt(version.number());
        return version.smoothedLoss()
                .filter(loss -> constant.isBeatenBy(loss, rows))
                .isPresent();
    }

    /** It goes by the median of the job's last quarter, which neither a slow start nor one wild row moves. */
    private Optional<String> toLastLosses(Version result, ConstantLoss constant) {
        long last = Math.clamp((result.number() - recipe.after()) / 4, 1, LAST_ITERATIONS_MAX);
        List<Float> losses = sortedLosses(result, result.number() - last + 1, result.number());
        return losses.stream()
                .skip(losses.size() / 2)
                .findFirst()
                .filter(loss -> constant.isExceededBy(
                        loss, (double) losses.size() * model.options().batchSize(), TIMES_A_CONSTANT))
                .map(loss -> String.format(
                        Locale.ROOT,
                        "Version %d has a training loss of %.4g, which is far above the %.4g of a constant; train for longer, or try a lower learning_rate",
                        result.number(),
                        loss,
                        constant.mean()));
    }

    /**
     * The first batches after the published version are scored with its weights. If those fail, the labels no longer mean what they did. Later
     * jobs have gone on from there, so they are withheld too, until a person decides.
     */
    private Optional<String> toFirstLosses(Version result, ConstantLoss constant) {
        return Versions.published(snapshot, model)
                .flatMap(published ->
                        sortedLosses(result, published.number() + 1, published.number() + FIRST_ITERATIONS).stream()
                                .findFirst()
                                .filter(loss -> expectedOf(published, constant)
                                        .filter(expected -> expected.isExceededBy(
                                                loss, model.options().batchSize(), TIMES_A_CONSTANT_AT_FIRST))
                                        .isPresent())
                                .map(loss -> String.format(
                                        Locale.ROOT,
                                        "On the batches that came after it, the published version, %d, had a loss of %.4g against the %.4g of a constant, so the rows no longer mean what they did; mend them and RESTORE that version, or PUBLISH version %d",
                                        published.number(),
                                        loss,
                                        constant.mean(),
                                        result.number())));
    }

    /** A weak version, or one whose labels have since shrunk, never beat tonight's constant. It is held to its own loss, which varies more. */
    private Optional<ConstantLoss> expectedOf(Version published, ConstantLoss constant) {
        return published
                .smoothedLoss()
                .map(Double::floatValue)
                .map(own -> hasBeaten(published, constant)
                        ? constant
                        : new ConstantLoss(Math.max(own, constant.mean()), Math.max(own, constant.deviation())));
    }

    private List<Float> sortedLosses(Version version, long first, long last) {
        try {
            return VersionManifest.read(store, version.manifest()).history().between(first, last, store).stream()
                    .map(IterationLoss::value)
                    .sorted()
                    .toList();
        } catch (ModelException _) {
            // Losses that are lost are no evidence.
            return List.of();
        }
    }

    /** A rare class hardly counts in a mean loss, so this also holds for a model with held-out rows. A class's name may be a secret of the source. */
    Optional<String> toLostClass(Version result) {
        return job.counts()
                .flatMap(RowCounts::labels)
                .flatMap(TrainedLabels::classes)
                .or(() -> Versions.latest(snapshot, model)
                        .flatMap(latest -> latest.standing().classSizes()))
                .flatMap(tonight -> usualSizes()
                        .flatMap(usual ->
                                tonight.lostSince(usual).stream().boxed().findFirst()))
                .map(position ->
                        "Most rows of the class at position %d of the probabilities have gone from the source; mend the labels, or PUBLISH version %d to make that usual"
                                .formatted(position + 1, result.number()));
    }

    private Optional<ClassSizes> usualSizes() {
        Optional<Version> published = Versions.published(snapshot, model);
        return published
                .flatMap(version -> version.standing().classSizes())
                .or(() -> ClassSizes.atFit(published
                        .map(version -> Versions.definedFor(snapshot, model, version))
                        .orElse(model)
                        .encoding(store)));
    }
}
