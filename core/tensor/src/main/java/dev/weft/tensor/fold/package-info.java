/** Kernels that make a few numbers of many. */
package dev.weft.tensor.fold;
