/** Matrices, their parts, and the formulas over them. The packages below hold kernels whose bits are the same on every machine. */
package dev.weft.tensor;
