package dev.weft.planner.task;

import dev.weft.tensor.Rect;

/**
 * What a task reads or writes: a rectangle of one of the frame's values, in that value's own coordinates.
 *
 * @param sliced whether the rows are the task's rows of the batch, so that each run of it touches only its slice
 */
public record View(int value, Rect rect, boolean sliced) {}
