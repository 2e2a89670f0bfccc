/**
 * The block executor, as a job sees it: an {@link dev.weft.trainer.exec.Engine} starts this node's part in an epoch, and
 * asks its {@link dev.weft.trainer.exec.Host} for state and batches. Behind that, {@code run} holds the threads and
 * links, {@code flow} decides what they do next, and {@code memory} holds the blocks.
 */
package dev.weft.trainer.exec;
