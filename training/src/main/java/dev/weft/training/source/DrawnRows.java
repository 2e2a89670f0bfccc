package dev.weft.training.source;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.SortedMap;

/**
 * How many examples a model has been fed in its life.
 *
 * @param ofClasses those of each class that is thinned, by its position
 * @param ofOthers those of all other classes, which are drawn in their natural proportions
 */
public record DrawnRows(
        @JsonProperty("of") SortedMap<Integer, Long> ofClasses,
        @JsonProperty("rest") long ofOthers) {}
