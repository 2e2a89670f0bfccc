package dev.weft.tensor.product;

/** Runs the {@link ScalingKernel}s over the strips of a tile. */
final class Scaling {
    static final long ZEROS = ScalingKernel.ZEROS;
    private static final ScalingKernel PLAIN = ScalingKernel.of(false);
    private static final ScalingKernel ROUNDING = ScalingKernel.of(true);

    static long ahead; static int sink;
    private Scaling() {}

    static void loopAdd(long sums, int rows, int rowBytes, long rowScales, long scales, long shifts, long from, long fromStride, long to, long toStride) {
        for (int at = 0; at < rowBytes; at += ScalingKernel.STRIP_BYTES) {
            sink ^= PLAIN.run(sums + at, rowBytes, rowScales, rowScales + 4L * rows, scales + at, shifts + at, from + at, fromStride, to + at, toStride, 0, ahead + (long) at * rows / 2);
        }
    }

    static void loopAddRounded(long sums, int rows, int rowBytes, long rowScales, long scales, long shifts, long from, long fromStride, long to, long toStride, long rounders) {
        for (int at = 0; at < rowBytes; at += ScalingKernel.STRIP_BYTES) {
            sink ^= ROUNDING.run(sums + at, rowBytes, rowScales, rowScales + 4L * rows, scales + at, shifts + at, from + at, fromStride, to + at, toStride, rounders, ahead + (long) at * rows / 2);
        }
    }
}
