package dev.weft.training.version;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import java.util.Collection;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One change to a model's versions and tags. Every such change ends by letting go of the versions that nothing keeps any
 * more, so this is the only place that decides what is kept. It commits only if the versions and tags are as it found them.
 */
public final class VersionEdit {
    private final Transaction.Builder transaction;
    private final Snapshot snapshot;
    private final Model model;
    private final NavigableMap<Long, Version> versions = new TreeMap<>();
    /** The key of each recipe, by the version that its job started from. */
    private final NavigableMap<Long, String> recipes = new TreeMap<>();

    private Tags tags;

    /** @param model as it will be after the transaction, since its options say what is kept */
    public VersionEdit(Transaction.Builder transaction, Model model) {
        this.transaction = transaction;
        this.snapshot = transaction.snapshot();
        this.model = model;
        this.tags = Tags.of(snapshot, model);
        Versions.all(snapshot, model).forEach(version -> versions.put(version.number(), version));
        snapshot.scan(Versions.recipePrefix(model))
                .forEach(entry -> recipes.put(entry.as(TrainingRecipe.class).after(), entry.key()));
        if (!versions.isEmpty() && snapshot.get(Tags.key(model)).isEmpty()) {
            // The model is older than tags, and its first published version must outlast the next one's publication.
            replace(versions.lastEntry().getValue().endingJob());
        }
    }

    public VersionEdit append(TrainingRecipe recipe, Version version) {
        checkState(versions.tailMap(version.number(), true).isEmpty(), "version %s is not the next", version.number());
        if (!recipes.containsKey(recipe.after())) {
            recipes.put(recipe.after(), Versions.recipeKey(model, recipe));
            transaction.put(Versions.recipeKey(model, recipe), recipe, recipe.files());
        }
        return replace(version);
    }

    public VersionEdit replace(Version version) {
        versions.put(version.number(), version);
        Versions.put(transaction, model, version);
        return this;
    }

    /**
     * Publishes a version at a person's word, which overrules its verdict for good. All else goes through {@link #offer}.
     *
     * @throws ModelException if the version is untrained, or a later one is published
     */
    public VersionEdit publish(long version) {
        Version record = versions.get(version);
        if (record.isUntrained()) {
            throw ModelException.invalid("%s, so it cannot be published", Standing.Flaw.UNTRAINED.of(version));
        }
        long published = tags.published().orElse(version);
        if (version < published) {
            throw ModelException.invalid(
                    "Version %d is published, and that tag only moves forward; to go back, ALTER MODEL %s RESTORE VERSION %d",
                    published, model.name(), version);
        }
        if (record.standing().flaw().isPresent()) {
            tags = tags.accepting(version);
        }
        if (tags.withholds()) {
            tags = tags.passingOver(versions.subMap(tags.published().orElse(-1L), false, version, false)
                    .keySet());
        }
        return put(Tags.PUBLISHED, version);
    }

    /** The one decision to publish where no person has: by the standing that the version's checks have left in its record. */
    public VersionEdit offer(long version) {
        return versions.get(version).standing().flaw().isEmpty() ? publish(version) : this;
    }

    /** Offers the version with which a clone or an import begins. If it is trained and yet unfit, it is withheld here too. */
    public VersionEdit offerFirst(Version version) {
        offer(version.number());
        return isPublished(version.number()) || version.isUntrained() ? this : withhold(version.number());
    }

    public boolean isPublished(long version) {
        return tags.published().equals(Optional.of(version));
    }

    /** Notes that a job's result was meant to be published, and is not. */
    public VersionEdit withhold(long version) {
        tags = tags.withholding(version);
        return this;
    }

    /** Lets go of a version that has no tag and is not the latest, since its files are lost. */
    public VersionEdit giveUp(long version) {
        versions.remove(version);
        transaction.delete(Versions.key(model, version));
        return this;
    }

    public VersionEdit tag(String tag, long version) {
        return put(unreserved(tag), version);
    }

    public VersionEdit untag(String tag) {
        tags = tags.without(unreserved(tag));
        return this;
    }

    public Transaction.Builder apply() {
        return apply(this::kept);
    }

    /** Leaves it to the next change to let versions go. */
    public Transaction.Builder applyKeepingAll() {
        return apply(versions::keySet);
    }

    private Transaction.Builder apply(Supplier<Set<Long>> keeping) {
        Versions.requireUnchanged(transaction, model);
        transaction.requireUnchanged(Tags.key(model)).requireUnchanged(Versions.holdKey(model));
        if (versions.isEmpty()) {
            return transaction;
        }
        Set<Long> kept = keeping.get();
        tags = tags.ofOnly(kept);
        if (!snapshot.get(Tags.key(model), Tags.class).equals(Optional.of(tags))) {
            transaction.put(Tags.key(model), tags);
        }
        Sets.difference(versions.keySet(), kept).forEach(number -> transaction.delete(Versions.key(model, number)));
        Set<Long> needed = kept.stream().map(recipes::lowerKey).collect(Collectors.toSet());
        Sets.difference(recipes.keySet(), needed).forEach(after -> transaction.delete(recipes.get(after)));
        needed.stream().filter(Objects::nonNull).forEach(after -> noteEndOfRun(after, kept));
        return transaction;
    }

    /** Once a job's last version goes, only its recipe can tell which iterations were its own. */
    private void noteEndOfRun(long after, Set<Long> kept) {
        long next = Objects.requireNonNullElse(recipes.higherKey(after), Long.MAX_VALUE);
        Version last = versions.floorEntry(next).getValue();
        if (!kept.contains(last.number()) && last.origin().isEmpty()) {
            snapshot.get(recipes.get(after))
                    .filter(entry ->
                            entry.as(TrainingRecipe.class).lastIteration().isEmpty())
                    .ifPresent(entry -> transaction
                            .requireUnchanged(entry.key())
                            .put(entry.key(), entry.as(TrainingRecipe.class).endingWith(last.number()), entry.roots()));
        }
    }

    private Set<Long> kept() {
        Collection<Version> newestFirst = versions.descendingMap().values();
        Set<Long> kept = new HashSet<>(tags.versions().values());
        Stream.of(
                        newestFirst.stream().limit(model.options().keepVersions()),
                        newestFirst.stream()
                                .filter(Version::endsJob)
                                .limit(model.options().publishing().keepJobs()),
                        newestFirst.stream().filter(Version::isSafe).limit(1),
                        Versions.held(snapshot, model).stream())
                .flatMap(some -> some)
                .forEach(version -> kept.add(version.number()));
        versions.lastEntry().getValue().trend().ifPresent(trend -> kept.add(trend.bestVersion()));
        kept.addAll(versions.lastEntry().getValue().unchecked());
        kept.retainAll(versions.keySet());
        return kept;
    }

    private VersionEdit put(String tag, long version) {
        checkState(versions.containsKey(version), "version %s is not kept", version);
        tags = tags.with(tag, version);
        return this;
    }

    private String unreserved(String tag) {
        if (tag.equals(Tags.PUBLISHED)) {
            throw ModelException.invalid(
                    "The tag 'published' is reserved: it moves when a job ends, and by ALTER MODEL %s PUBLISH or RESTORE VERSION",
                    model.name());
        }
        return tag;
    }
}
