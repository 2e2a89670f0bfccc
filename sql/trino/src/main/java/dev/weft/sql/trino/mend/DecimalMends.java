package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.INVALID_CAST_ARGUMENT;
import static io.trino.spi.StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static io.trino.spi.type.Decimals.MAX_PRECISION;

import com.fasterxml.jackson.core.JsonParser;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.trino.spi.TrinoException;
import io.trino.spi.type.DecimalConversions;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.Int128;
import io.trino.spi.type.VarcharType;
import io.trino.spi.variant.Header;
import io.trino.spi.variant.Variant;
import io.trino.type.RealOperators;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Mends the arithmetic and the casts of decimals. Their values are unscaled here, and the wide ones have 128 bits. */
public final class DecimalMends {
    /** An unscaled value below this fits in 128 bits, also if a double has only estimated it. */
    private static final double SURELY_FITS = 1e38;

    /** To round a number takes as long as to write it out, which matters only for exponents of more digits than this. */
    private static final int QUICK_EXPONENT_DIGITS = 3;

    private DecimalMends() {}

    /** The cast would write out a number such as 1e-99999999, which takes minutes and cannot be stopped. */
    @Fault(
            is = "A cast of `1e-99999999` to a decimal takes minutes",
            cure = "It is zero at once, and what is as far beyond every decimal fails at once",
            test = "casts")
    @Mend("type/DecimalCasts.varcharToShortDecimal")
    public static long ofText(MethodHandle original, Slice text, long precision, long scale, long factor)
            throws Throwable {
        return vanishes(text) ? 0 : (long) original.invokeExact(text, precision, scale, factor);
    }

    @Fault.SameAs("DecimalMends.ofText")
    @Mend("type/DecimalCasts.varcharToLongDecimal")
    public static Int128 ofText(MethodHandle original, Slice text, long precision, long scale, Int128 factor)
            throws Throwable {
        return vanishes(text) ? Int128.ZERO : (Int128) original.invokeExact(text, precision, scale, factor);
    }

    @Fault.SameAs("DecimalMends.ofText")
    @Mend("util/JsonUtil.currentTokenAsJavaDecimal")
    public static BigDecimal ofJson(MethodHandle original, JsonParser parser, int precision, int scale)
            throws Throwable {
        return vanishes(parser.getText())
                ? BigDecimal.ZERO.setScale(scale)
                : (BigDecimal) original.invokeExact(parser, precision, scale);
    }

    @Fault.SameAs("DecimalMends.ofText")
    @Mend("util/variant/VariantUtil.asJavaDecimal")
    public static BigDecimal ofVariant(MethodHandle original, Variant value, int precision, int scale)
            throws Throwable {
        if (isReal(value) && !EarlierRelease.predates(6)) {
            return (BigDecimal)
                    original.invokeExact(Variant.ofString(Float.toString(value.getFloat())), precision, scale);
        }
        boolean isText = value.basicType() == Header.BasicType.SHORT_STRING
                || (value.basicType() == Header.BasicType.PRIMITIVE
                        && value.primitiveType() == Header.PrimitiveType.STRING);
        return isText && vanishes(value.getString())
                ? BigDecimal.ZERO.setScale(scale)
                : (BigDecimal) original.invokeExact(value, precision, scale);
    }

    /** {@link #ofVariant} does the same for a decimal. */
    @Fault(
            is = "A `REAL` in a `VARIANT` gains digits as a text or a decimal",
            cure = "It has the digits of a `REAL`",
            test = "casts")
    @Mend(value = "util/variant/VariantUtil.asVarchar", since = 6)
    public static Slice digitsOfVariant(MethodHandle original, Variant value) throws Throwable {
        return isReal(value)
                ? RealOperators.castToVarchar(VarcharType.UNBOUNDED_LENGTH, Float.floatToRawIntBits(value.getFloat()))
                : (Slice) original.invokeExact(value);
    }

    private static boolean isReal(Variant value) {
        return value.basicType() == Header.BasicType.PRIMITIVE && value.primitiveType() == Header.PrimitiveType.FLOAT;
    }

    private static boolean vanishes(Slice text) {
        return (text.indexOfByte((byte) 'e') >= 0 || text.indexOfByte((byte) 'E') >= 0)
                && vanishes(text.toStringUtf8());
    }

    /**
     * Whether a text is a number whose long exponent makes it zero in every decimal.
     *
     * @throws TrinoException if that makes it too large for every decimal
     */
    private static boolean vanishes(String text) {
        int exponentStart = Math.max(text.lastIndexOf('e'), text.lastIndexOf('E')) + 1;
        if (exponentStart == 0 || text.length() - exponentStart <= QUICK_EXPONENT_DIGITS) {
            return false;
        }
        BigDecimal number;
        try {
            number = new BigDecimal(text);
        } catch (NumberFormatException _) {
            return false;
        }
        long wholeDigits = (long) number.precision() - number.scale();
        if (number.signum() != 0 && wholeDigits > MAX_PRECISION) {
            throw new TrinoException(
                    INVALID_CAST_ARGUMENT, "Cannot cast '%s' to DECIMAL. Value too large.".formatted(text));
        }
        return wholeDigits < -MAX_PRECISION;
    }

    /** The cast goes through a double, which may be halfway between two reals although the decimal is nearer to one. */
    @Fault(
            is = "A decimal is rounded twice, and may become the farther real",
            cure = "Near a tie it is rounded exactly",
            test = "casts")
    @Mend("spi/type/DecimalConversions.shortDecimalToReal")
    public static long asReal(MethodHandle original, long value, long factor) throws Throwable {
        return isAboutHalfwayBetweenReals(value, factor)
                ? Float.floatToRawIntBits(BigDecimal.valueOf(value)
                        .divide(BigDecimal.valueOf(factor))
                        .floatValue())
                : (long) original.invokeExact(value, factor);
    }

    /** A double has 29 more bits than a real, and the last two of them may be off here. */
    static boolean isAboutHalfwayBetweenReals(long value, long factor) {
        long extraBits = Double.doubleToRawLongBits((double) value / factor) & ((1 << 29) - 1);
        return Math.abs(extraBits - (1 << 28)) <= 4;
    }

    /** The cast multiplies before it checks the precision, so a product that wraps round can seem to fit. */
    @Fault(is = "A decimal that is too large becomes another number", cure = "The cast fails", test = "casts")
    @Mend("spi/type/DecimalConversions.shortToShortCast")
    public static long rescaleDecimal(
            MethodHandle original,
            long value,
            long fromPrecision,
            long fromScale,
            long toPrecision,
            long toScale,
            long factor,
            long halfFactor)
            throws Throwable {
        if (toScale > fromScale && Math.multiplyHigh(value, factor) != (value * factor) >> 63) {
            // The cast of wide decimals does not wrap round, and fails with the usual error.
            return DecimalConversions.longToShortCast(
                    Int128.valueOf(value), fromPrecision, fromScale, toPrecision, toScale);
        }
        return (long) original.invokeExact(value, fromPrecision, fromScale, toPrecision, toScale, factor, halfFactor);
    }

    /** The check goes by the magnitude, which the least bigint does not have. */
    @Fault.SameAs("DecimalMends.divide")
    @Mend("spi/type/Decimals.overflows")
    public static boolean hasTooManyDigits(MethodHandle original, long value, int precision) throws Throwable {
        return (boolean) original.invokeExact(value, precision) || value == Long.MIN_VALUE;
    }

    /** A quotient that needs the 128th bit changes its sign, and none is computed if the dividend needs 38 more places. */
    @Fault(
            is = "A quotient that is too large becomes another number, and the least bigint fits in any decimal",
            cure = "They fail",
            test = "decimals")
    @Mend("spi/type/Int128Math.divideRoundUp")
    public static Int128 divide(
            MethodHandle original,
            long high,
            long low,
            int places,
            long divisorHigh,
            long divisorLow,
            int divisorPlaces)
            throws Throwable {
        double estimate = magnitude(high, low) * Math.pow(10, places) / magnitude(divisorHigh, divisorLow);
        if (places < MAX_PRECISION && estimate < SURELY_FITS) {
            return (Int128) original.invokeExact(high, low, places, divisorHigh, divisorLow, divisorPlaces);
        }
        return rounded(
                shifted(high, low, places)
                        .divide(shifted(divisorHigh, divisorLow, divisorPlaces), 0, RoundingMode.HALF_UP),
                0);
    }

    /**
     * A product is held in 128 bits before it is rounded to its type's scale, and so fails although the result fits.
     *
     * @param places how many the result has more than the exact product, which is never positive
     */
    @Fault.SameAs("DecimalMends.add")
    @Mend("type/DecimalOperators.multiplyLongLongLong")
    public static Int128 multiply(MethodHandle original, Int128 left, Int128 right, int places) throws Throwable {
        return magnitude(left.getHigh(), left.getLow()) * magnitude(right.getHigh(), right.getLow()) < SURELY_FITS
                ? (Int128) original.invokeExact(left, right, places)
                : exactProduct(left, right, places);
    }

    @Fault.SameAs("DecimalMends.add")
    @Mend("type/DecimalOperators.multiplyLongShortLong")
    public static Int128 multiply(MethodHandle original, Int128 left, long right, int places) throws Throwable {
        return magnitude(left.getHigh(), left.getLow()) * Math.abs((double) right) < SURELY_FITS
                ? (Int128) original.invokeExact(left, right, places)
                : exactProduct(left, Int128.valueOf(right), places);
    }

    /**
     * A sum fails likewise, if one side does not fit once it has the other's scale.
     *
     * @param shift how many places the left side is given if {@code shiftsLeft}, or else the right side
     */
    @Fault(
            is = "Wide decimals fail although the result fits, as 100 times 100 does in `DECIMAL(38, 18)`",
            cure = "Such results are computed in another way",
            test = "decimals")
    @Mend("type/DecimalOperators.internalAddLongLongLong")
    public static Int128 add(
            MethodHandle original,
            long high,
            long low,
            long otherHigh,
            long otherLow,
            int shift,
            boolean shiftsLeft,
            int places)
            throws Throwable {
        try {
            return (Int128) original.invokeExact(high, low, otherHigh, otherLow, shift, shiftsLeft, places);
        } catch (TrinoException _) {
            return rounded(
                    shifted(high, low, shiftsLeft ? shift : 0)
                            .add(shifted(otherHigh, otherLow, shiftsLeft ? 0 : shift)),
                    places);
        }
    }

    @Fault.SameAs("DecimalMends.add")
    @Mend("type/DecimalOperators.internalSubtractLongLongLong")
    public static Int128 subtract(
            MethodHandle original,
            long high,
            long low,
            long otherHigh,
            long otherLow,
            int shift,
            boolean shiftsLeft,
            int places)
            throws Throwable {
        try {
            return (Int128) original.invokeExact(high, low, otherHigh, otherLow, shift, shiftsLeft, places);
        } catch (TrinoException _) {
            return rounded(
                    shifted(high, low, shiftsLeft ? shift : 0)
                            .subtract(shifted(otherHigh, otherLow, shiftsLeft ? 0 : shift)),
                    places);
        }
    }

    /** A remainder fails if the quotient does not fit, which nobody asked for. */
    @Fault.SameAs("DecimalMends.add")
    @Mend("spi/type/Int128Math.remainder")
    public static Int128 remainder(
            MethodHandle original,
            long high,
            long low,
            int places,
            long divisorHigh,
            long divisorLow,
            int divisorPlaces)
            throws Throwable {
        try {
            return (Int128) original.invokeExact(high, low, places, divisorHigh, divisorLow, divisorPlaces);
        } catch (ArithmeticException _) {
            return rounded(shifted(high, low, places).remainder(shifted(divisorHigh, divisorLow, divisorPlaces)), 0);
        }
    }

    /** Trino's table of halves ends before the largest scale, at which every value lies between -1 and 1. */
    @Fault.SameAs("DecimalMends.add")
    @Mend("operator/scalar/MathFunctions$Floor.floorLong")
    public static Int128 floor(MethodHandle original, long scale, Int128 value) throws Throwable {
        return scale == MAX_PRECISION
                ? Int128.valueOf(value.isNegative() ? -1 : 0)
                : (Int128) original.invokeExact(scale, value);
    }

    @Fault.SameAs("DecimalMends.add")
    @Mend("operator/scalar/MathFunctions$Ceiling.ceilingLong")
    public static Int128 ceiling(MethodHandle original, long scale, Int128 value) throws Throwable {
        return scale == MAX_PRECISION
                ? Int128.valueOf(value.isNegative() || value.isZero() ? 0 : 1)
                : (Int128) original.invokeExact(scale, value);
    }

    /** Rounding away more digits than a decimal can have is taken for an overflow. */
    @Fault.SameAs("DecimalMends.add")
    @Mend("operator/scalar/MathFunctions$RoundN.roundNLong")
    public static Int128 round(MethodHandle original, long scale, long precision, Int128 value, long places)
            throws Throwable {
        return scale - places > MAX_PRECISION
                ? Int128.ZERO
                : (Int128) original.invokeExact(scale, precision, value, places);
    }

    private static Int128 exactProduct(Int128 left, Int128 right, int places) {
        return rounded(new BigDecimal(left.toBigInteger().multiply(right.toBigInteger())), places);
    }

    private static BigDecimal shifted(long high, long low, int places) {
        return new BigDecimal(Int128.valueOf(high, low).toBigInteger(), -places);
    }

    private static Int128 rounded(BigDecimal exact, int places) {
        BigInteger value = exact.scaleByPowerOfTen(places)
                .setScale(0, RoundingMode.HALF_UP)
                .toBigInteger();
        if (Decimals.overflows(value, MAX_PRECISION)) {
            throw new TrinoException(NUMERIC_VALUE_OUT_OF_RANGE, "Decimal overflow");
        }
        return Int128.valueOf(value);
    }

    /** The low half is taken with a sign, so that the halves of a small negative number do not cancel. */
    private static double magnitude(long high, long low) {
        return Math.abs((high + (low >>> 63)) * 0x1p64 + low);
    }
}
