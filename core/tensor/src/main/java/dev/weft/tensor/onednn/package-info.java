/** Exact sums of products of bytes, from the native library oneDNN, which reaches instructions that Java cannot. */
package dev.weft.tensor.onednn;
