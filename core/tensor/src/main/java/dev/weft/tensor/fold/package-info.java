/** Kernels that reduce many elements to a few numbers: sums, maxima and fingerprints. */
package dev.weft.tensor.fold;
