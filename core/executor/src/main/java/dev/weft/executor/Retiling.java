package dev.weft.executor;

import dev.weft.planner.layout.Layout;

/**
 * New shares for the nodes of a run. They hold from the first frame that begins at or after an iteration.
 *
 * @param from an iteration that no node had been allowed to begin when this was decided
 */
public record Retiling(long from, Layout layout) {}
