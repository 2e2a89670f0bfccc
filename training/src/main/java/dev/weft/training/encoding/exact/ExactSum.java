package dev.weft.training.encoding.exact;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;

/**
 * A sum of doubles without rounding, so that it does not depend on their order. It is the sum of three doubles, each of which
 * takes what the one before it loses, and of a rest that ordinary data leaves at zero. The rest is a fixed-point number in
 * digits of 32 bits, which are held in longs so that carries can wait. Only the few digits in use are stored.
 */
public final class ExactSum {
    /** The unit is 2^-1074, the smallest double. */
    private static final int UNIT_EXPONENT = 1074;

    /** Up to this exponent, in either direction, two doubles hold a number's square exactly. */
    private static final int SQUARED_EXPONENT_MAX = 480;

    /** Likewise four doubles hold a product of three numbers. */
    private static final int CUBED_EXPONENT_MAX = 280;

    private static final long DIGIT_MASK = 0xFFFF_FFFFL;
    private static final int ADDS_BETWEEN_CARRIES = 1 << 30;

    private static final long[] NO_DIGITS = {};

    private double high;
    private double middle;
    private double low;
    private long[] digits = NO_DIGITS;

    /** The place of {@code digits[0]}. */
    private int lowest;

    private int addsSinceCarry;

    /** The sum of the infinities and NaNs, which is the same in any order. */
    private double nonFinite;

    public void add(double value) {
        double sum = high + value;
        if (!(Math.abs(sum) < TwoDoubles.SAFE_MAX)) {
            addToDigits(value);
            return;
        }
        double lost = TwoDoubles.error(high, value, sum);
        high = sum;
        sum = middle + lost;
        lost = TwoDoubles.error(middle, lost, sum);
        middle = sum;
        if (lost != 0) {
            sum = low + lost;
            lost = TwoDoubles.error(low, lost, sum);
            low = sum;
            addToDigits(lost);
        }
    }

    private void addToDigits(double value) {
        addToDigits(value, 0);
    }

    /** Adds the value times two to a power. */
    private void addToDigits(double value, int power) {
        long bits = Double.doubleToRawLongBits(value);
        int exponent = (int) (bits >>> 52) & 0x7FF;
        if (exponent == 0x7FF) {
            nonFinite += value;
            return;
        }
        if (value == 0) {
            return;
        }
        long mantissa = bits & ((1L << 52) - 1) | (exponent == 0 ? 0 : 1L << 52);
        int position = Math.max(exponent - 1, 0) + power;
        cover(position >> 5, 3);
        int digit = (position >> 5) - lowest;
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

    /**
     * Adds a product. That is exact unless the product overflows or underflows, and even then it does not depend on
     * order.
     */
    public void addProduct(double left, double right) {
        double product = left * right;
        add(product);
        double lost = Math.fma(left, right, -product);
        if (lost != 0 && Double.isFinite(product)) {
            add(lost);
        }
    }

    /** Adds a product of three finite numbers exactly, however large or small it is. */
    public void addProduct(double first, double second, double third) {
        if (isModerate(first) && isModerate(second) && isModerate(third)) {
            double product = first * second;
            addProduct(product, third);
            addProduct(Math.fma(first, second, -product), third);
            return;
        }
        int power = Math.getExponent(first) + Math.getExponent(second) + Math.getExponent(third);
        double product = significand(first) * significand(second);
        for (double part : new double[] {product, Math.fma(significand(first), significand(second), -product)}) {
            double rounded = part * significand(third);
            addToDigits(rounded, power);
            addToDigits(Math.fma(part, significand(third), -rounded), power);
        }
    }

    private static boolean isModerate(double factor) {
        return factor == 0 || Math.abs(Math.getExponent(factor)) <= CUBED_EXPONENT_MAX;
    }

    private static double significand(double value) {
        return Math.scalb(value, -Math.getExponent(value));
    }

    /** Adds a square exactly, even one that is too large or too small for a double. */
    void addSquare(double value) {
        int exponent = Math.getExponent(value);
        if (Math.abs(exponent) <= SQUARED_EXPONENT_MAX || value == 0 || !Double.isFinite(value)) {
            addProduct(value, value);
            return;
        }
        double scaled = Math.scalb(value, -exponent);
        double square = scaled * scaled;
        addToDigits(square, 2 * exponent);
        addToDigits(Math.fma(scaled, scaled, -square), 2 * exponent);
    }

    public void add(ExactSum other) {
        add(other.high);
        add(other.middle);
        add(other.low);
        carry();
        cover(other.lowest, other.digits.length);
        for (int digit = 0; digit < other.digits.length; digit++) {
            digits[other.lowest - lowest + digit] += other.digits[digit];
        }
        nonFinite += other.nonFinite;
        carry();
    }

    public boolean isFinite() {
        return nonFinite == 0;
    }

    /** The sum of the finite values. */
    public BigDecimal exact() {
        Units units = units();
        if (units.count().signum() == 0) {
            return BigDecimal.ZERO;
        }
        int scale =
                Math.max(0, UNIT_EXPONENT - 32 * units.place() - units.count().getLowestSetBit());
        BigInteger whole = units.count().shiftLeft(32 * units.place() - UNIT_EXPONENT + scale);
        return new BigDecimal(whole.multiply(BigInteger.valueOf(5).pow(scale)), scale);
    }

    public double value() {
        return isFinite() ? exact().doubleValue() : nonFiniteValue();
    }

    /**
     * The sum's value if it is not finite. Which of two NaNs survives an addition depends on their order, so a NaN is
     * always the standard one.
     */
    private double nonFiniteValue() {
        return Double.isNaN(nonFinite) ? Double.NaN : nonFinite;
    }

    public double dividedBy(long count) {
        return dividedBy(BigDecimal.valueOf(count));
    }

    /** The result is NaN if the divisor is 0. */
    public double dividedBy(ExactSum divisor) {
        BigDecimal exact = divisor.exact();
        return exact.signum() == 0 ? Double.NaN : dividedBy(exact);
    }

    private double dividedBy(BigDecimal divisor) {
        return isFinite() ? exact().divide(divisor, MathContext.DECIMAL128).doubleValue() : nonFiniteValue();
    }

    @JsonValue
    public byte[] toBytes() {
        Units units = units();
        byte[] significant = units.count().toByteArray();
        return ByteBuffer.allocate(Float.BYTES + 1 + significant.length)
                .putFloat((float) nonFinite)
                .put((byte) units.place())
                .put(significant)
                .array();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ExactSum fromBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        ExactSum sum = new ExactSum();
        sum.nonFinite = buffer.getFloat();
        int lowest = buffer.get();
        BigInteger units = new BigInteger(bytes, buffer.position(), buffer.remaining());
        sum.cover(lowest, units.bitLength() / 32 + 1);
        int digit = 0;
        for (BigInteger rest = units.abs(); rest.signum() != 0; rest = rest.shiftRight(32)) {
            sum.digits[digit++] = units.signum() * (rest.longValue() & DIGIT_MASK);
        }
        return sum;
    }

    /** A number as a count of the units of one digit's place. */
    private record Units(BigInteger count, int place) {}

    private Units units() {
        ExactSum all = new ExactSum();
        all.digits = digits.clone();
        all.lowest = lowest;
        all.addToDigits(high);
        all.addToDigits(middle);
        all.addToDigits(low);
        BigInteger count = BigInteger.ZERO;
        for (int digit = all.digits.length - 1; digit >= 0; digit--) {
            count = count.shiftLeft(32).add(BigInteger.valueOf(all.digits[digit]));
        }
        return new Units(count, all.lowest);
    }

    /** Makes room for some digits, from a place upwards. */
    private void cover(int place, int count) {
        if (count == 0 || place >= lowest && place + count <= lowest + digits.length) {
            return;
        }
        if (digits.length == 0) {
            lowest = place;
        }
        int from = Math.min(place, lowest);
        long[] wider = new long[Math.max(place + count, lowest + digits.length) - from];
        System.arraycopy(digits, 0, wider, lowest - from, digits.length);
        digits = wider;
        lowest = from;
    }

    /** Brings every digit back to 32 bits. Digits may be negative, so the sign needs no care. */
    private void carry() {
        for (int digit = 0; digit < digits.length; digit++) {
            long carried = digits[digit] / (DIGIT_MASK + 1);
            if (carried != 0) {
                cover(lowest + digit + 1, 1);
                digits[digit + 1] += carried;
                digits[digit] -= carried << 32;
            }
        }
        addsSinceCarry = 0;
    }
}
