package dev.weft.faults.workload;

/** The size of the model, and of one round of training. */
public record Shape(int width, int batchSize, int target, int commitEvery) {}
