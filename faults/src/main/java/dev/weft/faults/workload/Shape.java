package dev.weft.faults.workload;

/** The size of the model, of one round of training, and of the part of its source that only training reads. */
public record Shape(int width, int batchSize, int target, int commitEvery, int bulkRows) {}
