/** Benchmarks of single kernels, which need no cluster. */
package dev.weft.bench.kernels;
