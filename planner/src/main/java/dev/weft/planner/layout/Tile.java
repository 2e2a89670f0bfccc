package dev.weft.planner.layout;

import dev.weft.tensor.Rect;

/** A rectangle of a matrix, and the node that has it. Nodes count from 0 in the order of {@link Layout#machines}. */
public record Tile(Rect rect, int node) {}
