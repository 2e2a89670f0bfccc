/**
 * Chooses an encoding, once for each model: {@code Roles} says what each column is for, a {@code Profile} sums up the
 * source, and {@code Fitting} decides from that.
 */
package dev.weft.trainer.feed.encoding.fit;
