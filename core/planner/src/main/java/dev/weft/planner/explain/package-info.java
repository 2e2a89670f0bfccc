/** A plan as text and as JSON, for {@code EXPLAIN TRAIN}. */
package dev.weft.planner.explain;
