/** Matrices of which only a few elements in each row are not zero, and their products with dense ones. */
package dev.weft.tensor.sparse;
