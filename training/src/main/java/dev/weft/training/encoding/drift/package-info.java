/** Compares rows with those that an encoding was fitted to, column by column. */
package dev.weft.training.encoding.drift;
