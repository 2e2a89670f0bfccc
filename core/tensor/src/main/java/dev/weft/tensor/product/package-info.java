/** Products of matrices: packing and transposing, cutting into tiles, and the generated kernels. */
package dev.weft.tensor.product;
