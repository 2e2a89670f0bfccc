/** Evaluates a model's {@code PREDICT} at one version, with the same bits wherever its weights are. */
package dev.weft.training.scoring;
