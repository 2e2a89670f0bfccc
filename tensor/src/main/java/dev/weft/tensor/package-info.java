/**
 * Matrices, and kernels whose bits are the same on every machine. It is one package so that {@code Raw}, the unchecked
 * access to memory that all kernels share, stays out of everyone else's reach.
 *
 * <table>
 *   <caption>The ways in, and what is behind each</caption>
 *   <tr><td>{@link Matrix}, {@link Rect}, {@link Span}<td>Values, and parts of them
 *   <tr><td>{@link Products}<td>{@code Packing}, {@code Tiling}, and a {@code ProductKernel} from {@code KernelWriter}
 *   <tr><td>{@link Elementwise}, of a {@link Formula}<td>{@code Strips}, {@code Curves}, {@code RandomStrips}
 *   <tr><td>{@link Folds}, {@link Transposes}, {@link Fingerprint}<td>Nothing more
 *   <tr><td>{@link Wire}<td>{@code Bitmaps}, {@code TightRows}, {@code Exponents}
 * </table>
 *
 * <p>{@code Jit} and {@code Calibration} see to it that they all get compiled.
 */
package dev.weft.tensor;
