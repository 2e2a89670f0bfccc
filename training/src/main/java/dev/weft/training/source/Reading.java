package dev.weft.training.source;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * One way in which a query has read a table or a view. A table that it reads both directly and through a view has two.
 *
 * @param table its quoted name within an attached catalog. The source then has the lineage of the catalog and the edition of the table
 * @param through the views around it
 * @param place formats before 5 recorded none
 * @param readers digests of the accounts that could read it when it came into a model of theirs. Owning a model does not count as that
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Reading(
        SourceId source, Optional<String> table, Set<View> through, Optional<Place> place, Set<String> readers) {
    /**
     * Where a stored table or view stood when it was read, and whose it was. Both outlast it, and are the same for a table that a
     * nightly run builds anew.
     *
     * @param name a digest
     * @param owners digests of the accounts that owned it and its schema
     */
    public record Place(String name, List<String> owners) {
        public Place {
            Objects.requireNonNull(name);
            owners = List.copyOf(owners);
        }
    }

    /**
     * @param lentAs a digest of the view's name, if it ran with its definer's rights
     * @param definer a digest of that user's name, if it is known
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public record View(SourceId id, Optional<String> lentAs, Optional<String> definer) {
        public View {
            Objects.requireNonNull(id);
        }

        public View withId(SourceId other) {
            return new View(other, lentAs, definer);
        }
    }

    /** Of rows to which nobody but the query's user can show a right. */
    public static final Reading UNIDENTIFIED = of(SourceId.NOTHING, Set.of());

    public Reading {
        Objects.requireNonNull(source);
        through = ImmutableSet.copyOf(Objects.requireNonNullElse(through, Set.of()));
        readers = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(readers, Set.<String>of()));
    }

    public static Reading of(SourceId source, Set<View> through) {
        return new Reading(source, Optional.empty(), through, Optional.empty(), Set.of());
    }

    public Reading by(Set<String> others) {
        return new Reading(source, table, through, place, others);
    }

    public Set<SourceId> views() {
        return through.stream().map(View::id).collect(toImmutableSet());
    }

    public Reading inUnknownEditions() {
        return new Reading(
                source.inUnknownEdition(),
                table,
                through.stream()
                        .map(view -> view.withId(view.id.inUnknownEdition()))
                        .collect(toImmutableSet()),
                place,
                readers);
    }
}
