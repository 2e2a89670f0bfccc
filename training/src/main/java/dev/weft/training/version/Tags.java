package dev.weft.training.version;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The names that a model's versions have been given. A version with a tag is kept.
 *
 * @param withheld the last result that its job was meant to publish, and did not
 * @param accepted the kept versions that a person has published in spite of their flaw
 * @param passedOver the kept versions that were withheld when a later one was published
 */
public record Tags(
        SortedMap<String, Long> versions, Optional<Long> withheld, Set<Long> accepted, Set<Long> passedOver) {
    /** The tag that production reads. It never names a lower version than it did before. */
    public static final String PUBLISHED = "published";

    static final String PREFIX = "tags/";

    private static final int TAGS_MAX = 100;
    private static final int NAME_LENGTH_MAX = 128;

    public Tags {
        versions = Collections.unmodifiableSortedMap(new TreeMap<>(versions));
        accepted = accepted == null ? Set.of() : ImmutableSortedSet.copyOf(accepted);
        passedOver = passedOver == null ? Set.of() : ImmutableSortedSet.copyOf(passedOver);
    }

    /**
     * Reads a model's tags. Their record is written with its first version. So a model that has versions and no record
     * is older than tags, and its latest version counts as published. The next change to its versions writes that down.
     */
    public static Tags of(Snapshot snapshot, Model model) {
        return snapshot.get(key(model), Tags.class).orElseGet(() -> {
            Tags none = new Tags(new TreeMap<>(), Optional.empty(), Set.of(), Set.of());
            return Versions.latest(snapshot, model)
                    .map(latest -> none.with(PUBLISHED, latest.number()))
                    .orElse(none);
        });
    }

    public Optional<Long> find(String tag) {
        return Optional.ofNullable(versions.get(tag.toLowerCase(Locale.ROOT)));
    }

    public Optional<Long> published() {
        return find(PUBLISHED);
    }

    /**
     * Whether a result was withheld, and neither it nor a later version has been published. Training goes on from the latest version, so
     * all since then have come from the withheld one.
     */
    public boolean withholds() {
        return withheld.filter(version -> version > published().orElse(-1L)).isPresent();
    }

    /** A version with what has been decided about it since its job ended, after which its record never changes. */
    Version asJudged(Version version) {
        long number = version.number();
        if (accepted.contains(number)) {
            return version.judged(standing -> standing.withFlaw(Optional.empty()));
        }
        boolean isWithheld = passedOver.contains(number)
                || (withholds() && number > published().orElse(-1L));
        return isWithheld ? version.judged(standing -> standing.withheldIf(true)) : version;
    }

    /** The tags of one version, in the order of their names. */
    public List<String> on(long version) {
        return versions.keySet().stream()
                .filter(tag -> versions.get(tag) == version)
                .toList();
    }

    Tags with(String tag, long version) {
        if (tag.length() > NAME_LENGTH_MAX) {
            throw ModelException.invalid("A tag has at most %d characters", NAME_LENGTH_MAX);
        }
        SortedMap<String, Long> changed = new TreeMap<>(versions);
        changed.put(tag, version);
        if (changed.keySet().stream().filter(name -> !name.equals(PUBLISHED)).count() > TAGS_MAX) {
            throw ModelException.invalid("A model has at most %d tags; drop one first", TAGS_MAX);
        }
        return new Tags(changed, withheld, accepted, passedOver);
    }

    Tags without(String tag) {
        SortedMap<String, Long> changed = new TreeMap<>(versions);
        changed.remove(tag);
        return new Tags(changed, withheld, accepted, passedOver);
    }

    Tags withholding(long version) {
        return new Tags(versions, Optional.of(version), accepted, passedOver);
    }

    Tags accepting(long version) {
        return new Tags(versions, withheld, Sets.union(accepted, Set.of(version)), passedOver);
    }

    Tags passingOver(Set<Long> more) {
        return new Tags(versions, withheld, accepted, Sets.union(passedOver, more));
    }

    Tags ofOnly(Set<Long> kept) {
        return new Tags(versions, withheld, Sets.intersection(accepted, kept), Sets.intersection(passedOver, kept));
    }

    /** Notes that some versions stay withheld, and lets go of none. */
    public static void notePassedOver(Transaction.Builder change, Model model, Set<Long> withheld) {
        change.requireUnchanged(key(model))
                .put(key(model), of(change.snapshot(), model).passingOver(withheld));
    }

    static String key(Model model) {
        return PREFIX + model.id() + "/";
    }
}
