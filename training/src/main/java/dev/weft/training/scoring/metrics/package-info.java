/** Measures of a model's quality, in bounded memory, and the same however the rows are divided and ordered. */
package dev.weft.training.scoring.metrics;
