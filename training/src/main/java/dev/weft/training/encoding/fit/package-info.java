/**
 * Chooses an encoding, once for each model: {@code ColumnRoles} says what each column is for, a {@code SourceProfile} sums up the
 * source, and {@code EncodingFitter} decides from that.
 */
package dev.weft.training.encoding.fit;
