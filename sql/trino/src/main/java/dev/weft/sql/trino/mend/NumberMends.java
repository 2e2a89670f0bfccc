package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.util.Failures.checkCondition;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.operator.scalar.MathFunctions;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapHashTables.HashBuildMode;
import io.trino.spi.block.SqlMap;
import io.trino.spi.type.MapType;
import io.trino.spi.type.TrinoNumber;
import io.trino.spi.type.TrinoNumber.BigDecimalValue;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.VarcharType;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Mends functions of numbers. */
public final class NumberMends {
    private static final int QUOTIENT_SCALE_MIN = 6;
    private static final int MODERATE_EXPONENT = 200;
    private static final MapType SPARSE_VECTOR = new MapType(VarcharType.VARCHAR, DOUBLE, new TypeOperators());

    private NumberMends() {}

    /** A {@code NUMBER} drops the zeros at its end, and the quotient's places are counted from the digits that are left. */
    @Fault(
            is = "As `NUMBER`s, 1 / 10000000 is 0",
            cure = "The zeros count as digits, as for decimals",
            test = "numbers")
    @Mend(value = "type/NumberOperators.divide", since = 5)
    public static TrinoNumber divide(MethodHandle original, TrinoNumber dividend, TrinoNumber divisor)
            throws Throwable {
        if (dividend.toBigDecimal() instanceof BigDecimalValue(BigDecimal top)
                && divisor.toBigDecimal() instanceof BigDecimalValue(BigDecimal bottom)
                && bottom.signum() != 0) {
            int digits = Math.max(bottom.precision(), bottom.precision() - bottom.scale());
            int places = Math.max(Math.max(top.scale(), 0) + digits + 1, QUOTIENT_SCALE_MIN);
            return TrinoNumber.from(top.divide(bottom, places, RoundingMode.HALF_UP));
        }
        return (TrinoNumber) original.invokeExact(dividend, divisor);
    }

    @Fault(
            is = "A distance or a cosine is 0, NaN or infinite if their squares overflow or vanish",
            cure = "Such vectors are scaled first",
            test = "numbers")
    @Mend(value = "operator/scalar/ArrayVectorFunctions.euclideanDistance", since = 5)
    public static double distance(MethodHandle original, Block from, Block to) throws Throwable {
        double distance = (double) original.invokeExact(from, to);
        if (distance < 0x1p-480 || distance == Double.POSITIVE_INFINITY) {
            distance = 0;
            for (int place = 0; place < from.getPositionCount(); place++) {
                distance = StrictMath.hypot(distance, DOUBLE.getDouble(from, place) - DOUBLE.getDouble(to, place));
            }
        }
        return distance;
    }

    @Fault.SameAs("NumberMends.distance")
    @Mend(value = "operator/scalar/ArrayVectorFunctions.cosineSimilarity", since = 5)
    public static @Nullable Double cosine(MethodHandle original, Block first, Block second) throws Throwable {
        if (hasLength(first) && hasLength(second)) {
            var cosine = (Double) original.invokeExact(first, second);
            // An overflow leaves 0 or NaN.
            if (cosine == null || Math.abs(cosine) > 0) {
                return cosine;
            }
        }
        return (Double) original.invokeExact(moderate(first), moderate(second));
    }

    /** Sparse vectors often have no key in common, so a cosine of 0 is no sign of an overflow, and their values are looked at. */
    @Fault.SameAs("NumberMends.distance")
    @Mend(value = "operator/scalar/MathFunctions.cosineSimilarity", since = 5)
    public static @Nullable Double cosineOfMaps(
            MethodHandle original, Object equality, Object hash, SqlMap first, SqlMap second) throws Throwable {
        return (Double) original.invoke(equality, hash, moderate(first), moderate(second));
    }

    /** Whether the squares cannot all vanish. The first element nearly always tells. */
    private static boolean hasLength(Block vector) {
        for (int place = 0; place < vector.getPositionCount(); place++) {
            if (Math.getExponent(DOUBLE.getDouble(vector, place)) > -MODERATE_EXPONENT) {
                return true;
            }
        }
        return false;
    }

    @SuppressWarnings("ReferenceEquality") // Values that need no scaling come back as the same block.
    private static SqlMap moderate(SqlMap vector) {
        Block values = vector.getRawValueBlock().getRegion(vector.getRawOffset(), vector.getSize());
        Block scaled = moderate(values);
        return scaled == values
                ? vector
                : new SqlMap(
                        SPARSE_VECTOR,
                        HashBuildMode.DUPLICATE_NOT_CHECKED,
                        vector.getRawKeyBlock().getRegion(vector.getRawOffset(), vector.getSize()),
                        scaled);
    }

    /** The same direction, at a length whose fourth power is an ordinary double. */
    private static Block moderate(Block vector) {
        int exponent = Double.MIN_EXPONENT - 1;
        for (int place = 0; place < vector.getPositionCount(); place++) {
            exponent = Math.max(exponent, Math.getExponent(DOUBLE.getDouble(vector, place)));
        }
        if (Math.abs(exponent) < MODERATE_EXPONENT || vector.hasNull()) {
            return vector;
        }
        BlockBuilder scaled = DOUBLE.createFixedSizeBlockBuilder(vector.getPositionCount());
        for (int place = 0; place < vector.getPositionCount(); place++) {
            DOUBLE.writeDouble(scaled, Math.scalb(DOUBLE.getDouble(vector, place), -exponent));
        }
        return scaled.build();
    }

    @Fault(
            is = "`beta_cdf` of huge or tiny parameters is no probability",
            cure = "It and its inverse refuse them",
            test = "numbers")
    @Mend(value = "operator/scalar/MathFunctions.betaCdf", since = 5)
    public static double beta(MethodHandle original, double a, double b, double value) throws Throwable {
        double least = Math.min(a, b);
        checkCondition(
                !(least > 0 && least < 1e-150) && !(Math.max(a, b) > 1e12),
                INVALID_FUNCTION_ARGUMENT,
                "A beta distribution cannot be computed for a parameter below 1e-150 or above 1e12");
        return (double) original.invokeExact(a, b, value);
    }

    /** The bits of positive doubles are in the order of their values, so 62 halvings leave two neighbours. */
    @Fault(
            is = "`inverse_beta_cdf` may be off by 1e-9, however small its result",
            cure = "It is the least double at which `beta_cdf` reaches the share",
            test = "numbers")
    @Mend(value = "operator/scalar/MathFunctions.inverseBetaCdf", since = 5)
    public static double inverseBeta(MethodHandle original, double a, double b, double share) throws Throwable {
        if (!(share > 0 && share < 1)) {
            return (double) original.invokeExact(a, b, share);
        }
        long below = 0;
        long reached = Double.doubleToLongBits(1);
        while (reached - below > 1) {
            long middle = (below + reached) >>> 1;
            if (MathFunctions.betaCdf(a, b, Double.longBitsToDouble(middle)) < share) {
                below = middle;
            } else {
                reached = middle;
            }
        }
        return Double.longBitsToDouble(reached);
    }

    @Fault(
            is = "`t_cdf` and `t_pdf` lose all digits at huge degrees of freedom",
            cure = "They refuse those",
            test = "numbers")
    @Mend(value = "operator/scalar/MathFunctions.tCdf", since = 5)
    public static double student(MethodHandle original, double value, double freedom) throws Throwable {
        checkCondition(
                !(freedom > 1e12),
                INVALID_FUNCTION_ARGUMENT,
                "A t distribution cannot be computed for over 1e12 degrees of freedom; use the normal distribution");
        return (double) original.invokeExact(value, freedom);
    }

    @Fault.SameAs("NumberMends.student")
    @Mend(value = "operator/scalar/MathFunctions.tPdf", since = 5)
    public static double studentDensity(MethodHandle original, double value, double freedom) throws Throwable {
        return student(original, value, freedom);
    }

    @Fault(
            is = "`format_number` gives 9223Q for all that is larger, and 0 for NaN",
            cure = "It writes them out",
            test = "numbers")
    @Mend(value = "operator/scalar/FormatNumberFunction.formatNumber", since = 5)
    public static Slice format(MethodHandle original, Object function, double value) throws Throwable {
        if (Math.abs(value) < 0x1p63) {
            return (Slice) original.invoke(function, value);
        }
        return Slices.utf8Slice(
                Double.isFinite(value)
                        ? new DecimalFormat("#Q", DecimalFormatSymbols.getInstance(Locale.ROOT)).format(value / 1e15)
                        : Double.toString(value));
    }

    /** Java takes a shift modulo 64, and Trino clears the sign unless the shift is written as 0. */
    @Fault(
            is = "A right shift by -64 turns a negative number into one that its type cannot hold",
            cure = "It shifts by nothing, as for a bigint",
            test = "numbers")
    @Mend(value = "operator/scalar/BitwiseFunctions.bitwiseRightShiftInteger", since = 5)
    public static long shift(MethodHandle original, long value, long places) throws Throwable {
        return (long) original.invokeExact(value, places < 0 ? Math.floorMod(places, Long.SIZE) : places);
    }

    @Fault.SameAs("NumberMends.shift")
    @Mend(value = "operator/scalar/BitwiseFunctions.bitwiseRightShiftSmallint", since = 5)
    public static long shiftSmallint(MethodHandle original, long value, long places) throws Throwable {
        return shift(original, value, places);
    }

    @Fault.SameAs("NumberMends.shift")
    @Mend(value = "operator/scalar/BitwiseFunctions.bitwiseRightShiftTinyint", since = 5)
    public static long shiftTinyint(MethodHandle original, long value, long places) throws Throwable {
        return shift(original, value, places);
    }

    @Fault(
            is = "A NULL among the bins of `width_bucket`, or among quantiles, counts as 0",
            cure = "It is refused",
            test = "numbers")
    @Mend(value = "operator/scalar/MathFunctions.widthBucket", since = 5)
    public static long bucket(MethodHandle original, double value, Block bins) throws Throwable {
        checkCondition(!bins.hasNull(), INVALID_FUNCTION_ARGUMENT, "A bin cannot be NULL");
        return (long) original.invokeExact(value, bins);
    }

    @Fault.SameAs("NumberMends.bucket")
    @Mend(value = "operator/scalar/TDigestFunctions.valuesAtQuantiles", since = 5)
    public static Block quantiles(MethodHandle original, Object digest, Block shares) throws Throwable {
        checkCondition(!shares.hasNull(), INVALID_FUNCTION_ARGUMENT, "A quantile cannot be NULL");
        return (Block) original.invoke(digest, shares);
    }

    @Fault.SameAs("NumberMends.bucket")
    @Mend(value = "operator/scalar/QuantileDigestFunctions.valuesAtQuantilesDouble", since = 5)
    public static Block quantilesOfDoubles(MethodHandle original, Object digest, Block shares) throws Throwable {
        return quantiles(original, digest, shares);
    }

    @Fault.SameAs("NumberMends.bucket")
    @Mend(value = "operator/scalar/QuantileDigestFunctions.valuesAtQuantilesReal", since = 5)
    public static Block quantilesOfReals(MethodHandle original, Object digest, Block shares) throws Throwable {
        return quantiles(original, digest, shares);
    }

    @Fault.SameAs("NumberMends.bucket")
    @Mend(value = "operator/scalar/QuantileDigestFunctions.valuesAtQuantilesBigint", since = 5)
    public static Block quantilesOfBigints(MethodHandle original, Object digest, Block shares) throws Throwable {
        return quantiles(original, digest, shares);
    }
}
