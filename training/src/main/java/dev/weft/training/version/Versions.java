package dev.weft.training.version;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelException.Reason;
import dev.weft.training.model.Provenance;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where a model's versions, and the recipes that made them, are in the catalog. */
public final class Versions {
    public static final String PREFIX = "version/";
    private static final String RECIPES = "recipe/";
    private static final String HOLDS = "hold/";

    /** Keeps a version from being dropped. It is void once the lease has ended. */
    private record Hold(long version, String lease) {}

    private Versions() {}

    public static Optional<Version> latest(Snapshot snapshot, Model model) {
        return snapshot.last(prefix(model)).map(entry -> entry.as(Version.class));
    }

    /** The latest version's number, or -1 for a model that has never been trained. */
    public static long latestNumber(Snapshot snapshot, Model model) {
        return latest(snapshot, model).map(Version::number).orElse(-1L);
    }

    public static Optional<Version> find(Snapshot snapshot, Model model, long number) {
        return snapshot.get(key(model, number), Version.class);
    }

    /** @throws ModelException if there is no such version */
    public static Version get(Snapshot snapshot, Model model, VersionSelector selector) {
        return Tags.of(snapshot, model).asJudged(recorded(snapshot, model, selector));
    }

    private static Version recorded(Snapshot snapshot, Model model, VersionSelector selector) {
        Version latest = latest(snapshot, model)
                .orElseThrow(
                        () -> notFound("Model '%s' has no version yet; TRAIN MODEL makes the first", model.name()));
        long number = switch (selector) {
            case VersionSelector.Latest _ -> latest.number();
            case VersionSelector.Numbered(long given) -> given;
            case VersionSelector.Tagged(String tag) ->
                Tags.of(snapshot, model).find(tag).orElseThrow(() -> unknownTag(model, tag));
        };
        return find(snapshot, model, number)
                .orElseThrow(() -> notFound(
                        "Model '%1$s' has no version %2$d; the latest is %3$d, and %1$s.versions lists those that are kept",
                        model.name(), number, latest.number()));
    }

    /**
     * The version to score with or to export. Unless one is named that is the latest, as for every read, so it is refused while a result is withheld.
     *
     * @param byTag how the request would name the tag {@code published}
     * @param byNumber how it would name a version, with {@code %d} for the number
     */
    public static Version toUse(
            Snapshot snapshot, Model model, VersionSelector selector, String byTag, String byNumber) {
        Version version = get(snapshot, model, selector);
        Tags tags = Tags.of(snapshot, model);
        if (!selector.equals(VersionSelector.LATEST) || !tags.withholds()) {
            return version;
        }
        long withheld = tags.withheld().orElseThrow();
        throw ModelException.invalid(
                "The latest version of model '%s', %d, %s withheld (system.jobs says why); name %s, or %s to use it all the same",
                model.name(),
                version.number(),
                version.number() == withheld ? "was" : "goes on from version %d, which was".formatted(withheld),
                tags.published().isPresent() ? byTag : byTag + " once a version is published",
                byNumber.formatted(version.number()));
    }

    private static ModelException unknownTag(Model model, String tag) {
        return tag.equalsIgnoreCase(Tags.PUBLISHED)
                ? notFound(
                        "Model '%1$s' has no published version yet; the end of a job makes one, or ALTER MODEL %1$s PUBLISH",
                        model.name())
                : notFound("Model '%1$s' has no tag '%2$s'; %1$s.versions lists its tags", model.name(), tag);
    }

    private static ModelException notFound(String format, Object... arguments) {
        return new ModelException(Reason.NOT_FOUND, format.formatted(arguments));
    }

    public static Optional<Version> published(Snapshot snapshot, Model model) {
        return Tags.of(snapshot, model).published().flatMap(number -> find(snapshot, model, number));
    }

    /** The versions that are meant to outlast the checkpoints around them, oldest first. */
    public static List<Version> lasting(Snapshot snapshot, Model model) {
        Collection<Long> tagged = Tags.of(snapshot, model).versions().values();
        return all(snapshot, model).stream()
                .filter(version -> version.endsJob() || tagged.contains(version.number()))
                .toList();
    }

    /** The versions that are kept, oldest first. */
    public static List<Version> all(Snapshot snapshot, Model model) {
        return snapshot.scan(prefix(model), Version.class);
    }

    /** What made the versions that are kept, oldest first. */
    public static List<TrainingRecipe> recipes(Snapshot snapshot, Model model) {
        return snapshot.scan(recipePrefix(model), TrainingRecipe.class);
    }

    /** What made a version that is kept. For one that was restored or cloned, it is what made its content. */
    public static TrainingRecipe recipeOf(Snapshot snapshot, Model model, Version version) {
        return recipes(snapshot, model).reversed().stream()
                .filter(recipe -> recipe.after() < version.number())
                .findFirst()
                .orElseThrow();
    }

    /**
     * The model as it was defined for a version that is kept. Whatever scores, exports or reads a version goes by this, since the model's
     * own record says only how it trains next.
     */
    public static Model definedFor(Snapshot snapshot, Model model, Version version) {
        return model.definedAs(recipeOf(snapshot, model, version).model());
    }

    /** What made a committed iteration, for as long as any version of the same job is kept. */
    public static Optional<TrainingRecipe> recipe(Snapshot snapshot, Model model, long iteration) {
        return all(snapshot, model).stream()
                .filter(version -> version.number() >= iteration)
                .findFirst()
                .filter(version -> version.origin().isEmpty())
                .map(version -> recipeOf(snapshot, model, version))
                .filter(recipe -> recipe.after() < iteration)
                .or(() -> recipes(snapshot, model).stream()
                        .filter(recipe -> recipe.after() < iteration
                                && iteration <= recipe.lastIteration().orElse(-1L))
                        .findFirst());
    }

    /** Keeps one version besides the others while the lease lasts, in place of any that was held before. */
    public static void hold(Transaction.Builder transaction, Model model, Version version, Lease lease) {
        transaction.requireUnchangedUnder(prefix(model)).put(holdKey(model), new Hold(version.number(), lease.key()));
    }

    public static Optional<Version> held(Snapshot snapshot, Model model) {
        return snapshot.get(holdKey(model), Hold.class)
                .filter(hold -> snapshot.get(hold.lease()).isPresent())
                .flatMap(hold -> find(snapshot, model, hold.version()));
    }

    /** Writes one version's record, on condition that the model's versions are as they were. */
    public static void put(Transaction.Builder transaction, Model model, Version version) {
        transaction
                .requireUnchangedUnder(prefix(model))
                .put(key(model, version.number()), version, FileRef.names(version.roots()));
    }

    public static void requireUnchanged(Transaction.Builder transaction, Model model) {
        transaction.requireUnchangedUnder(prefix(model));
    }

    public static void deleteAll(Transaction.Builder transaction, Model model) {
        prefixes(model)
                .forEach(prefix -> transaction.requireUnchangedUnder(prefix).deleteUnder(prefix));
    }

    /** Where a model's versions, recipes, tags and provenance are. */
    public static List<String> prefixes(Model model) {
        return prefixesUnder(model.id());
    }

    /** The same for the model of the given id, and for all whose ids go on from it after a slash. */
    public static List<String> prefixesUnder(String id) {
        return Stream.of(PREFIX, RECIPES, HOLDS, Tags.PREFIX, Provenance.PREFIX)
                .map(kind -> kind + id + "/")
                .toList();
    }

    private static String prefix(Model model) {
        return PREFIX + model.id() + "/";
    }

    static String recipeKey(Model model, TrainingRecipe recipe) {
        return recipePrefix(model) + digits(recipe.after() + 1);
    }

    public static String recipePrefix(Model model) {
        return RECIPES + model.id() + "/";
    }

    static String holdKey(Model model) {
        return HOLDS + model.id() + "/";
    }

    public static String key(Model model, long number) {
        return prefix(model) + digits(number);
    }

    private static String digits(long number) {
        return "%019d".formatted(number);
    }
}
