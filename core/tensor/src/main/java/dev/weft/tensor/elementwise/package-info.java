/** Applies a formula to every element, a strip of a row at a time. */
package dev.weft.tensor.elementwise;
