/** Gets every kernel compiled before it is needed, and times the product. */
package dev.weft.tensor.calibration;
