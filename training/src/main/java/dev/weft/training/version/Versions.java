package dev.weft.training.version;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelException.Reason;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Where a model's versions, and the recipes that made them, are in the catalog. */
public final class Versions {
    /** It is void once the lease has ended. */
    private record Hold(long version, String lease) {}

    private Versions() {}

    public static Optional<Version> latest(Snapshot snapshot, Model model) {
        return snapshot.last(prefix(model)).map(entry -> entry.as(Version.class));
    }

    /** -1 for a model that has never been trained. */
    public static long latestNumber(Snapshot snapshot, Model model) {
        return latest(snapshot, model).map(Version::number).orElse(-1L);
    }

    public static Optional<Version> find(Snapshot snapshot, Model model, long number) {
        return snapshot.get(key(model, number), Version.class);
    }

    /**
     * The version that a reader asks for: a given one, or else the latest.
     *
     * @throws ModelException if there is no such version
     */
    public static Version get(Snapshot snapshot, Model model, OptionalLong number) {
        Version latest = latest(snapshot, model)
                .orElseThrow(() -> new ModelException(
                        Reason.NOT_FOUND,
                        "Model '%s' has no version yet; TRAIN MODEL makes the first".formatted(model.name())));
        if (number.isEmpty()) {
            return latest;
        }
        return find(snapshot, model, number.getAsLong())
                .orElseThrow(() -> new ModelException(
                        Reason.NOT_FOUND,
                        "Model '%1$s' has no version %2$d; the latest is %3$d, and %1$s.versions lists those that are kept"
                                .formatted(model.name(), number.getAsLong(), latest.number())));
    }

    /** Those that are kept, oldest first. */
    public static List<Version> all(Snapshot snapshot, Model model) {
        return snapshot.scan(prefix(model), Version.class);
    }

    /** What made a committed iteration, for as long as some version of the same job is kept. */
    public static Optional<TrainingRecipe> recipe(Snapshot snapshot, Model model, long iteration) {
        if (iteration > latestNumber(snapshot, model)) {
            return Optional.empty();
        }
        return snapshot.scan(recipePrefix(model), TrainingRecipe.class).reversed().stream()
                .filter(recipe -> recipe.after() < iteration)
                .findFirst();
    }

    /** Adds the next version, on condition that no other has been added, and lets go of those that are too old. */
    public static void append(Transaction.Builder transaction, TrainingRecipe recipe, Version version) {
        Model model = recipe.model();
        String recipeKey = recipePrefix(model) + digits(recipe.after() + 1);
        if (transaction.snapshot().get(recipeKey).isEmpty()) {
            transaction.put(recipeKey, recipe, recipe.source().files());
        }
        put(transaction, model, version);
        keepOnly(transaction, model, model.options().keepVersions() - 1, version.trend(), recipe.after());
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

    /** Lets go of the versions that the model's {@code keep_versions} no longer covers. */
    public static void trim(Transaction.Builder transaction, Model model) {
        requireUnchanged(transaction, model);
        Optional<HoldoutTrend> trend = latest(transaction.snapshot(), model).flatMap(Version::trend);
        keepOnly(transaction, model, model.options().keepVersions(), trend, Long.MAX_VALUE);
    }

    /** Deletes all but the snapshot's latest versions, the best, the last safe and the held one, and the recipes before {@code inUse} that made none of those. */
    private static void keepOnly(
            Transaction.Builder transaction, Model model, int count, Optional<HoldoutTrend> trend, long inUse) {
        Snapshot snapshot = transaction.requireUnchanged(holdKey(model)).snapshot();
        long held = held(snapshot, model).map(Version::number).orElse(-1L);
        List<Version> versions = all(snapshot, model);
        int surplus = Math.max(0, versions.size() - count);
        long best = trend.map(HoldoutTrend::bestVersion).orElse(-1L);
        long safe = versions.stream()
                .filter(Version::isSafe)
                .mapToLong(Version::number)
                .max()
                .orElse(-1);
        List<Version> dropped = versions.subList(0, surplus).stream()
                .filter(old -> old.number() != best && old.number() != safe && old.number() != held)
                .toList();
        dropped.forEach(old -> transaction.delete(key(model, old.number())));
        long oldestNeeded = versions.stream()
                .filter(version -> !dropped.contains(version))
                .findFirst()
                .map(oldest ->
                        recipe(snapshot, model, oldest.number()).orElseThrow().after())
                .orElse(inUse);
        for (Entry entry : snapshot.scan(recipePrefix(model))) {
            if (entry.as(TrainingRecipe.class).after() < oldestNeeded) {
                transaction.delete(entry.key());
            }
        }
    }

    /** Writes one version's record, on condition that the model's versions are as they were. */
    public static void put(Transaction.Builder transaction, Model model, Version version) {
        transaction
                .requireUnchangedUnder(prefix(model))
                .put(key(model, version.number()), version, FileRef.names(List.of(version.manifest())));
    }

    public static void requireUnchanged(Transaction.Builder transaction, Model model) {
        transaction.requireUnchangedUnder(prefix(model));
    }

    public static void deleteAll(Transaction.Builder transaction, Model model) {
        for (String prefix : List.of(prefix(model), recipePrefix(model), holdKey(model))) {
            transaction.requireUnchangedUnder(prefix);
            transaction.snapshot().scan(prefix).forEach(entry -> transaction.delete(entry.key()));
        }
    }

    private static String prefix(Model model) {
        return "version/" + model.id() + "/";
    }

    private static String recipePrefix(Model model) {
        return "recipe/" + model.id() + "/";
    }

    private static String holdKey(Model model) {
        return "hold/" + model.id() + "/";
    }

    public static String key(Model model, long number) {
        return prefix(model) + digits(number);
    }

    private static String digits(long number) {
        return "%019d".formatted(number);
    }
}
