/** The rows that a job keeps from training: drawing a bounded sample of them once, and scoring versions on it. */
package dev.weft.training.input.holdout;
