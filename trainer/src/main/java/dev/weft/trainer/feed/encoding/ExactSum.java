package dev.weft.trainer.feed.encoding;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;

/**
 * A sum of doubles without rounding, so that it does not depend on their order. It is one fixed-point number wide
 * enough for any double, in digits of 32 bits that are held in longs so that carries can wait.
 */
public final class ExactSum {
    /** The unit is 2^-1074, the smallest double. */
    private static final int UNIT_EXPONENT = 1074;

    private static final int DIGITS = 69;
    private static final long DIGIT_MASK = 0xFFFF_FFFFL;
    private static final int ADDS_BETWEEN_CARRIES = 1 << 30;

    public static final int MEMORY_BYTES = DIGITS * Long.BYTES + 48;

    private final long[] digits = new long[DIGITS];
    private int addsSinceCarry;

    /** The sum of the infinities and NaNs, which is the same in any order. */
    private double nonFinite;

    public void add(double value) {
        long bits = Double.doubleToRawLongBits(value);
        int exponent = (int) (bits >>> 52) & 0x7FF;
        if (exponent == 0x7FF) {
            nonFinite += value;
            return;
        }
        long mantissa = bits & ((1L << 52) - 1) | (exponent == 0 ? 0 : 1L << 52);
        int position = Math.max(exponent - 1, 0);
        int digit = position >>> 5;
        int shift = position & 31;
        long sign = bits >> 63 | 1;
        long upper = mantissa >>> (32 - shift);
        digits[digit] += sign * ((mantissa << shift) & DIGIT_MASK);
        digits[digit + 1] += sign * (upper & DIGIT_MASK);
        digits[digit + 2] += sign * (upper >>> 32);
        if (++addsSinceCarry == ADDS_BETWEEN_CARRIES) {
            carry();
        }
    }

    /** Exact unless the product overflows or underflows; even then it does not depend on order. */
    public void addProduct(double left, double right) {
        double product = left * right;
        add(product);
        double lost = Math.fma(left, right, -product);
        if (lost != 0 && Double.isFinite(product)) {
            add(lost);
        }
    }

    public void add(ExactSum other) {
        carry();
        for (int digit = 0; digit < DIGITS; digit++) {
            digits[digit] += other.digits[digit];
        }
        nonFinite += other.nonFinite;
        carry();
    }

    public boolean isFinite() {
        return nonFinite == 0;
    }

    /** The sum of the finite values. */
    public BigDecimal exact() {
        BigInteger units = units();
        if (units.signum() == 0) {
            return BigDecimal.ZERO;
        }
        int zeros = Math.min(units.getLowestSetBit(), UNIT_EXPONENT);
        int scale = UNIT_EXPONENT - zeros;
        return new BigDecimal(
                units.shiftRight(zeros).multiply(BigInteger.valueOf(5).pow(scale)), scale);
    }

    public double value() {
        return isFinite() ? exact().doubleValue() : nonFinite;
    }

    public double dividedBy(long count) {
        return isFinite()
                ? exact().divide(BigDecimal.valueOf(count), MathContext.DECIMAL128)
                        .doubleValue()
                : nonFinite;
    }

    @JsonValue
    public byte[] toBytes() {
        BigInteger units = units();
        int zeroDigits = Math.max(units.getLowestSetBit(), 0) / 32;
        byte[] significant = units.shiftRight(32 * zeroDigits).toByteArray();
        return ByteBuffer.allocate(Float.BYTES + 1 + significant.length)
                .putFloat((float) nonFinite)
                .put((byte) zeroDigits)
                .put(significant)
                .array();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ExactSum fromBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        ExactSum sum = new ExactSum();
        sum.nonFinite = buffer.getFloat();
        int digit = buffer.get();
        BigInteger units = new BigInteger(bytes, buffer.position(), buffer.remaining());
        for (BigInteger rest = units.abs(); rest.signum() != 0; rest = rest.shiftRight(32)) {
            sum.digits[digit++] = units.signum() * (rest.longValue() & DIGIT_MASK);
        }
        return sum;
    }

    private BigInteger units() {
        carry();
        ByteBuffer bigEndian = ByteBuffer.allocate(DIGITS * Integer.BYTES);
        for (int digit = DIGITS - 1; digit >= 0; digit--) {
            bigEndian.putInt((int) digits[digit]);
        }
        return new BigInteger(bigEndian.array());
    }

    /** Leaves two's complement: every digit below 2^32, and the sign in the last. */
    private void carry() {
        for (int digit = 0; digit < DIGITS - 1; digit++) {
            digits[digit + 1] += digits[digit] >> 32;
            digits[digit] &= DIGIT_MASK;
        }
        addsSinceCarry = 0;
    }
}
