/** Has the JIT compile every kernel before it is needed, and measures the speed of products. */
package dev.weft.tensor.calibration;
