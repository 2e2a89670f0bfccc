/**
 * The block executor, as a job sees it: an {@link dev.weft.executor.BlockExecutor} starts this node's part in an attempt, and
 * asks its {@link dev.weft.executor.RunCallbacks} for state and batches. Behind that, {@code run} holds the threads and
 * links, {@code flow} decides what they do next, and {@code memory} holds the blocks.
 */
package dev.weft.executor;
