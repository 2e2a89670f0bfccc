package dev.weft.executor;

import dev.weft.planner.layout.TurnWeights;

/**
 * New weights for the turns of a run's nodes. They hold from the first frame that begins at or after an iteration, until the next deal or a
 * later {@link Retiling}.
 *
 * @param from an iteration that no node had been allowed to begin when this was decided
 */
public record Deal(long from, TurnWeights weights) {}
