package dev.weft.training.scoring;

import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.training.model.Model;
import dev.weft.training.source.Drawings;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import java.util.List;
import java.util.Optional;

/** Measures versions on the rows that training never sees. It runs on a gateway, and its sums are exact, so its results are the same on any nodes. */
public interface Validator {
    /** The validator for one job, which draws no row twice. */
    default Validator keepingIn(Drawings drawings) {
        return this;
    }

    /** The same, which has a job's nodes score the drawn rows whenever they can. That changes no bit. */
    default Validator scoringOn(ScoringNodes nodes) {
        return this;
    }

    /** This node's part in what such a validator orders. It runs on any node, and reads nothing yet. */
    default ScoringNodes.Share shareOf(ScoringNodes.Order order) {
        throw new UnsupportedOperationException("This validator gives no orders");
    }

    /**
     * A bounded sample of a job's held-out rows, which depends on its recipe alone.
     *
     * @param drawn is returned if it can still be read. Otherwise the source is scanned, and the rows written under the lease
     */
    FileRef heldOutRows(TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Lease lease);

    /**
     * The held-out rows of the tables on which a version was judged. There are none if a refitted version has lost them.
     *
     * @param recipe the version's own
     */
    default Optional<FileRef> rowsKeptWith(Version version, TrainingRecipe recipe, Lease lease) {
        return version.standing().refitted()
                ? version.heldOut().map(Version.HeldOut::rows).filter(rows -> !areLost(rows))
                : Optional.of(heldOutRows(recipe, version.heldOut(), lease));
    }

    /** Whether some of these drawn rows are gone for good. */
    boolean areLost(FileRef rows);

    /** Whether drawn rows lack a column that the model has for a feature. */
    boolean lackFeaturesOf(Model model, FileRef rows);

    /**
     * The loss of a version on drawn rows, which count by their sample weights and their classes' weights.
     *
     * @param rows from {@link #heldOutRows}, of any job of this model
     */
    float loss(Model model, Version version, FileRef rows);

    /** The same, with NULL for each feature that the other drawn rows lack. */
    float lossWithColumnsOf(Model model, Version version, FileRef rows, FileRef others);

    /** The loss on drawn rows of the one prediction that suits them best. */
    float lossOfBestConstant(Model model, FileRef rows);

    /** The loss on drawn rows of a given prediction. */
    default float lossOfConstant(Model model, FileRef rows, List<Float> prediction) {
        return lossOfBestConstant(model, rows);
    }

    /** Whether drawn rows that have equal features differ in their labels, as separate observations do and duplicates do not. */
    default boolean repeatsAreObservations(Model model, FileRef rows) {
        return false;
    }

    /** The losses of two versions on the same rows, and the standard error of their difference. */
    record Paired(float loss, float lossOfOther, double error) {}

    /**
     * Compares two versions on the held-out ids of some tables, which each reads through its own definition. That takes a scan for each.
     * It is empty if they have no id, if a query fails on those tables, or if the two do not give the same ids the same labels.
     */
    default Optional<Paired> pairedById(
            TrainingRecipe tables, Scorers.Subject one, Scorers.Subject other, Lease lease) {
        return Optional.empty();
    }

    /** The loss on drawn rows of the one prediction that best suits them and the others together. */
    float lossOfSharedConstant(Model model, FileRef rows, FileRef others);

    /** Whether a version predicts about the same for all of the rows that it last trained on, although their labels plainly depend on an input. */
    default boolean ignoresItsInputs(TrainingRecipe recipe, Version version) {
        return false;
    }

    /** The loss of a version on all held-out rows, which takes a scan of the whole source. */
    float lossOfAllHeldOutRows(TrainingRecipe recipe, Version version);

    /** The standard error of a version's loss on drawn rows. */
    default double errorOfLoss(Scorers.Subject subject, FileRef rows) {
        return 0;
    }

    /** The standard error of the difference between two versions' losses on the same drawn rows. */
    double errorOfGap(Scorers.Subject one, Scorers.Subject other, FileRef rows);

    /** The same on all held-out rows, for two versions of one encoding. */
    double errorOfGapOnAllHeldOutRows(TrainingRecipe recipe, Version version, Scorers.Subject other);
}
