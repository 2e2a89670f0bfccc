package dev.weft.tensor.elementwise;

import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Transcendental functions over strips, built only from operations that IEEE 754 defines to the last bit. The JDK's own
 * give different bits in different JIT tiers. Each makes a few short passes, and uses its result strip in between.
 *
 * <p>Coefficients are listed from the highest power. They are least-squares fits of the relative error at Chebyshev nodes.
 */
final class Transcendentals {
    /** Adding this rounds a small number to an integer, and leaves that integer in the low bits. */
    private static final float ROUNDER = 0x1.8p23f;

    private static final float LOG2_E = 1.44269504f;
    /** The leading bits of ln(2), few enough that its product with any exponent is exact. */
    private static final float LN2_HIGH = 0.693359375f;

    private static final float LN2_LOW = -2.12194440e-4f;
    private static final int SQRT_HALF_BITS = Float.floatToRawIntBits(0.70710678f);
    private static final int MANTISSA_BITS = 23;
    private static final float NORMAL_DENSITY_AT_0 = 0.39894228f;
    /** Beyond this, the normal distribution's tail is too small for a float. */
    private static final float NORMAL_TAIL_END = 14;

    private static final float TANH_SERIES_END = 0.625f;

    /** The coefficients of (exp(r) - 1) / r, for |r| up to ln(2) / 2. */
    private static final float[] EXP = {
        1.989927550e-04f, 1.393364393e-03f, 8.333298378e-03f, 4.166646674e-02f, 1.666666716e-01f, 5.000000000e-01f, 1
    };
    /** The coefficients of (ln(1 + f) - f + f^2 / 2) / f^3, for 1 + f from sqrt(1/2) to sqrt(2). */
    private static final float[] LN = {
        6.862342358e-02f,
        -1.142149717e-01f,
        1.169907451e-01f,
        -1.243492439e-01f,
        1.424865574e-01f,
        -1.666737795e-01f,
        2.000071555e-01f,
        -2.500000298e-01f,
        3.333333135e-01f
    };
    /** The coefficients of (tanh(x) - x) / x^3, as a polynomial in x^2. */
    private static final float[] TANH = {
        -6.088128779e-03f, 2.099035308e-02f, -5.384919420e-02f, 1.333275586e-01f, -3.333332837e-01f
    };
    /**
     * The coefficients of P(Z > a) * exp(a^2 / 2) / t for a standard normal Z, as a polynomial in t - 1/2, where t = 4
     * / (4 + a).
     */
    private static final float[] NORMAL_TAIL = {
        1.686420850e-02f,
        1.155165303e-02f,
        -5.028633028e-02f,
        -5.619722977e-02f,
        6.020761281e-02f,
        2.416142970e-01f,
        3.730467260e-01f,
        3.871369362e-01f,
        3.039482832e-01f,
        1.888212860e-01f
    };

    private Transcendentals() {}

    /** Computes exp(x). The result may overwrite the operand. */
    static void exp(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector raw = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector x = raw.blend(-87.5f, raw.lt(-87.5f)).blend(89f, raw.compare(GT, 89f));
            FloatVector rounded = x.fma(LOG2_E, ROUNDER);
            FloatVector n = rounded.sub(ROUNDER);
            FloatVector r = n.fma(n.broadcast(-LN2_LOW), n.fma(n.broadcast(-LN2_HIGH), x));
            FloatVector p = FloatVector.broadcast(FLOATS, EXP[0]);
            for (int i = 1; i < EXP.length; i++) {
                p = r.fma(p, r.broadcast(EXP[i]));
            }
            // Scaling by 2^n is an addition to the exponent, which never takes the slow path of subnormal results.
            IntVector scale = rounded.reinterpretAsInts().lanewise(LSHL, MANTISSA_BITS);
            FloatVector z =
                    r.fma(p, r.broadcast(1f)).reinterpretAsInts().add(scale).reinterpretAsFloats();
            z = z.blend(0f, z.lt(Float.MIN_NORMAL)).blend(Float.POSITIVE_INFINITY, x.compare(GT, 88.72283f));
            z.blend(x, x.eq(x).not()).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    static void ln(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            // x = 2^n * (1 + f). A subnormal x counts as zero.
            IntVector bits = x.reinterpretAsInts();
            IntVector exponent = bits.sub(SQRT_HALF_BITS).lanewise(ASHR, MANTISSA_BITS);
            FloatVector f = bits.sub(exponent.lanewise(LSHL, MANTISSA_BITS))
                    .reinterpretAsFloats()
                    .sub(1);
            FloatVector n = exponent.add(Float.floatToRawIntBits(ROUNDER))
                    .reinterpretAsFloats()
                    .sub(ROUNDER);
            FloatVector p = FloatVector.broadcast(FLOATS, LN[0]);
            for (int i = 1; i < LN.length; i++) {
                p = f.fma(p, f.broadcast(LN[i]));
            }
            FloatVector small = f.mul(f).fma(f.fma(p, f.broadcast(-0.5f)), n.mul(LN2_LOW));
            FloatVector z = n.fma(n.broadcast(LN2_HIGH), f.add(small));
            z = z.blend(Float.NEGATIVE_INFINITY, x.lt(Float.MIN_NORMAL)).blend(Float.NaN, x.lt(0));
            z.blend(x, x.lt(Float.POSITIVE_INFINITY).not()).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    static void sigmoid(long from, long to, int bytes) {
        scaleMagnitude(from, -1, to, bytes);
        exp(to, to, bytes);
        finishSigmoid(from, to, bytes);
    }

    static void tanh(long from, long to, int bytes) {
        scaleMagnitude(from, -2, to, bytes);
        exp(to, to, bytes);
        finishTanh(from, to, bytes);
    }

    /** Computes GELU, which is x * P(Z < x) for a standard normal Z. */
    static void gelu(long from, long to, int bytes) {
        bell(from, to, bytes);
        normalCumulative(from, 0, to, bytes);
        finishGelu(from, to, bytes);
    }

    /** Computes the derivative of GELU, which is P(Z < x) + x * density(x). */
    static void geluSlope(long from, long to, int bytes) {
        bell(from, to, bytes);
        normalCumulative(from, NORMAL_DENSITY_AT_0, to, bytes);
    }

    /** Computes the bell curve exp(-x^2 / 2), where x^2 is rounded. */
    private static void bell(long from, long to, int bytes) {
        minusHalfSquare(from, to, bytes);
        exp(to, to, bytes);
    }

    private static void minusHalfSquare(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.mul(x).mul(-0.5f).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void scaleMagnitude(long from, float factor, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            x.abs().mul(factor).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void finishSigmoid(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector e = FloatVector.fromMemorySegment(FLOATS, ALL, to + at, ORDER);
            e.blend(1f, x.compare(GT, 0f)).div(e.add(1)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void finishTanh(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector e = FloatVector.fromMemorySegment(FLOATS, ALL, to + at, ORDER);
            FloatVector large = e.broadcast(1f).sub(e.add(e).div(e.add(1)));
            large = large.blend(large.neg(), x.lt(0));
            FloatVector square = x.mul(x);
            FloatVector p = FloatVector.broadcast(FLOATS, TANH[0]);
            for (int i = 1; i < TANH.length; i++) {
                p = square.fma(p, square.broadcast(TANH[i]));
            }
            FloatVector z = large.blend(square.mul(p).fma(x, x), x.abs().lt(TANH_SERIES_END));
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    /** Turns the bell in {@code to} into P(Z < x) + x * bell * densityFactor. */
    private static void normalCumulative(long from, float densityFactor, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector bell = FloatVector.fromMemorySegment(FLOATS, ALL, to + at, ORDER);
            FloatVector a = x.abs();
            a = a.blend(NORMAL_TAIL_END, a.compare(GT, NORMAL_TAIL_END));
            FloatVector t = a.broadcast(4f).div(a.add(4));
            FloatVector u = t.sub(0.5f);
            FloatVector p = FloatVector.broadcast(FLOATS, NORMAL_TAIL[0]);
            for (int i = 1; i < NORMAL_TAIL.length; i++) {
                p = u.fma(p, u.broadcast(NORMAL_TAIL[i]));
            }
            // The exponential has magnified the rounding error of x^2, which this takes back.
            bell = bell.mul(a.fma(a, a.mul(a).neg()).fma(-0.5f, 1));
            FloatVector tail = t.fma(p, a.mul(-densityFactor)).mul(bell);
            FloatVector z = tail.blend(tail.broadcast(1f).sub(tail), x.compare(GT, 0f));
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }

    private static void finishGelu(long from, long to, int bytes) {
        for (long at = 0; at < bytes; at += VECTOR_BYTES) {
            FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, from + at, ORDER);
            FloatVector cumulative = FloatVector.fromMemorySegment(FLOATS, ALL, to + at, ORDER);
            FloatVector z = x.blend(0f, x.lt(-NORMAL_TAIL_END)).mul(cumulative);
            z.blend(0f, z.abs().lt(Float.MIN_NORMAL)).intoMemorySegment(ALL, to + at, ORDER);
        }
    }
}
