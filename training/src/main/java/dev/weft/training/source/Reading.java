package dev.weft.training.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSet;
import java.util.Objects;
import java.util.Set;

/**
 * The tables and views that one query read, in a form that finds them again after a rename, and does not show their names.
 *
 * @param tables their ids
 * @param catalogs digests of the names of the attached catalogs that it read
 */
public record Reading(
        Set<String> tables,
        Set<View> views,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> catalogs) {
    /** A view has no id. It is known by its name, which outlasts replacing it, or else by its definition. Both are digests. */
    public record View(String name, String definition) {}

    public static final Reading NOTHING = new Reading(Set.of(), Set.of(), Set.of());

    public Reading {
        tables = ImmutableSet.copyOf(tables);
        views = ImmutableSet.copyOf(views);
        catalogs = ImmutableSet.copyOf(Objects.requireNonNullElse(catalogs, Set.of()));
    }
}
