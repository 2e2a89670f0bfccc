package dev.weft.training.source;

import java.util.SortedMap;

/**
 * How many examples a model has been fed in its life.
 *
 * @param ofClasses those of each class that is thinned, by its text
 * @param ofOthers those of all other classes, which are drawn in their natural proportions
 */
public record DrawnRows(SortedMap<String, Long> ofClasses, long ofOthers) {}
