/**
 * The block executor. A {@link dev.weft.trainer.exec.Run} turns each frame's schedule into a dataflow of small
 * operations, runs them as their inputs arrive, and trades blocks directly with the other nodes.
 */
package dev.weft.trainer.exec;
