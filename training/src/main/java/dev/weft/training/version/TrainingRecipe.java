package dev.weft.training.version;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.language.Operator.BatchPart;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelOptions;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.HeldOutSample;
import dev.weft.training.source.Thinning;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Everything that one job's iterations depend on, apart from the version that they start from. The batch of an
 * iteration follows from its number, so the feed has no position to remember.
 *
 * @param after the version that the job started from, or -1
 * @param model as it was defined then, which is the definition of all versions that the recipe made
 * @param lastIteration of the job, once only earlier versions of it are kept
 * @param drawn by the version that the job started from
 */
public record TrainingRecipe(
        long after,
        Model model,
        FrozenQuery source,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> lastIteration,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<DrawnRows> drawn) {
    public TrainingRecipe(long after, Model model, FrozenQuery source) {
        this(after, model, source, Optional.empty(), Optional.empty());
    }

    /** That of a job which goes on from a model's latest version, if it has one. */
    public static TrainingRecipe goingOnFrom(Optional<Version> latest, Model model, FrozenQuery source) {
        return new TrainingRecipe(
                latest.map(Version::number).orElse(-1L),
                model,
                source,
                Optional.empty(),
                latest.flatMap(Version::drawn));
    }

    /** The same recipe, begun at a version from before its job if the jobs between have none left. Drawing by class counts on from there. */
    public TrainingRecipe reachingBackTo(Version start) {
        return start.number() < after ? goingOnFrom(Optional.of(start), model, source) : this;
    }

    TrainingRecipe endingWith(long iteration) {
        return new TrainingRecipe(after, model, source, Optional.of(iteration), drawn);
    }

    public FeedSpec feedSpec(Store store) {
        Encoding encoding = model.encoding(store);
        ModelOptions options = model.options();
        return new FeedSpec(
                source,
                encoding,
                options.seed(),
                options.batchSize(),
                model.definition().markedSource(),
                options.validation()
                        .map(checks -> HeldOutSample.of(
                                model.definition().heldOutSource(), encoding, checks.rowsToDraw(options.batchSize()))),
                options.weighsRows() && model.program().reads(BatchPart.RELATIVE_WEIGHTS),
                new Thinning(options.classChances(), Math.max(0, after) * options.batchSize(), drawn),
                options.publishing().skippedShareMax());
    }

    /** What a record of the recipe must keep alive. */
    public List<String> files() {
        return Stream.concat(
                        source.files().stream(),
                        FileRef.names(List.of(model.inputs().encoding())).stream())
                .toList();
    }

    public TrainingRecipe withModel(Model other) {
        return new TrainingRecipe(after, other, source, lastIteration, drawn);
    }

    /** The same recipe, for a restored or cloned version whose content this recipe made. */
    public TrainingRecipe following(long version) {
        return new TrainingRecipe(version, model, source);
    }

    /** Whether two recipes train and check alike, on the same rows, so that their held-out losses can be compared. */
    public boolean isSameCourseAs(TrainingRecipe other) {
        return source.hasSameTablesAs(other.source)
                && model.definition().program().equals(other.model.definition().program())
                && model.options().learningRate() == other.model.options().learningRate()
                && model.options().optimization().equals(other.model.options().optimization())
                && model.options().classChances().equals(other.model.options().classChances())
                && model.options().precision() == other.model.options().precision()
                && model.options().validation().equals(other.model.options().validation());
    }
}
