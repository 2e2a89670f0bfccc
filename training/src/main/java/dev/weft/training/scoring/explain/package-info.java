/** Shares a prediction out among the columns that it was made from. */
package dev.weft.training.scoring.explain;
