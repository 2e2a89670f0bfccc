package dev.weft.tensor;

/** Combines the elements along an axis, one at a time in ascending order of index. */
public enum Fold {
    SUM,
    MAX
}
