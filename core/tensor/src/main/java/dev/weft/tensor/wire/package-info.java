/** A lossless code for matrices in flight. */
package dev.weft.tensor.wire;
