/** Matrices, deterministic kernels and counter-based random numbers. */
package dev.weft.tensor;
