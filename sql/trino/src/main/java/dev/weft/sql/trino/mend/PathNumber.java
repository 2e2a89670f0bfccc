package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DoubleType.DOUBLE;
import static java.math.BigDecimal.ONE;

import io.trino.jsonpath.PathEvaluationException;
import io.trino.jsonpath.ir.IrArithmeticBinary.Operator;
import io.trino.jsonpath.ir.TypedValue;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.TrinoNumber;
import io.trino.spi.type.TrinoNumber.BigDecimalValue;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Optional;

/**
 * An exact number inside a JSON path. It is a ratio, so that not even a division rounds it. Trino's code sees the nearest double,
 * and so takes it for a number.
 */
final class PathNumber extends TypedValue {
    /** The digits of a quotient that does not end. They are more than any decimal has. */
    private static final MathContext ENDLESS = new MathContext(40);

    /** It bounds the time that one step takes. */
    private static final int DIGITS_MAX = 2_000;

    private final BigDecimal dividend;

    /** It is positive. */
    private final BigDecimal divisor;

    private PathNumber(BigDecimal dividend, BigDecimal divisor) {
        super(DOUBLE, (divisor.equals(ONE) ? dividend : dividend.divide(divisor, ENDLESS)).doubleValue());
        this.dividend = dividend;
        this.divisor = divisor;
    }

    static PathNumber of(BigDecimal value) {
        return new PathNumber(value, ONE);
    }

    /** It is empty for what is no finite number. A double or a real counts as the digits that it prints as. */
    static Optional<PathNumber> of(TypedValue value) {
        if (value instanceof PathNumber exact) {
            return Optional.of(exact);
        }
        BigDecimal digits = switch (value.getType()) {
            case BigintType _, IntegerType _, SmallintType _, TinyintType _ -> BigDecimal.valueOf(value.getLongValue());
            case DecimalType type when type.isShort() -> BigDecimal.valueOf(value.getLongValue(), type.getScale());
            case DecimalType type -> new BigDecimal(((Int128) value.getObjectValue()).toBigInteger(), type.getScale());
            case DoubleType _ when Double.isFinite(value.getDoubleValue()) -> JsonFractions.of(value.getDoubleValue());
            case RealType _ when Float.isFinite(realOf(value)) -> JsonFractions.of(realOf(value));
            case NumberType _
            when ((TrinoNumber) value.getObjectValue()).toBigDecimal() instanceof BigDecimalValue(BigDecimal finite) ->
                finite;
            default -> null;
        };
        return Optional.ofNullable(digits).map(PathNumber::of);
    }

    private static float realOf(TypedValue value) {
        return Float.intBitsToFloat((int) value.getLongValue());
    }

    /** It is empty for a division by zero. */
    Optional<PathNumber> apply(Operator operator, PathNumber other) {
        checkSize();
        other.checkSize();
        if (other.dividend.signum() == 0 && (operator == Operator.DIVIDE || operator == Operator.MODULO)) {
            return Optional.empty();
        }
        BigDecimal left = dividend.multiply(other.divisor);
        BigDecimal right = other.dividend.multiply(divisor);
        BigDecimal common = divisor.multiply(other.divisor);
        PathNumber result = switch (operator) {
            case ADD -> new PathNumber(left.add(right), common);
            case SUBTRACT -> new PathNumber(left.subtract(right), common);
            case MULTIPLY -> new PathNumber(dividend.multiply(other.dividend), common);
            case DIVIDE -> new PathNumber(right.signum() < 0 ? left.negate() : left, right.abs());
            case MODULO -> new PathNumber(left.remainder(right), common);
        };
        result.checkSize();
        return Optional.of(result);
    }

    PathNumber negated() {
        return new PathNumber(dividend.negate(), divisor);
    }

    PathNumber absolute() {
        return new PathNumber(dividend.abs(), divisor);
    }

    PathNumber whole(RoundingMode rounding) {
        checkSize();
        return of(dividend.divide(divisor, 0, rounding));
    }

    /** Negative, zero or positive, as this is less than the other, equal to it or greater. */
    int orderTo(PathNumber other) {
        return divisor.equals(other.divisor)
                ? dividend.compareTo(other.dividend)
                : checkSize()
                        .dividend
                        .multiply(other.divisor)
                        .compareTo(other.checkSize().dividend.multiply(divisor));
    }

    /** What a path returns. It is spelled as a double if one holds it. */
    BigDecimal asFraction() {
        checkSize();
        BigDecimal value;
        try {
            value = dividend.divide(divisor);
        } catch (ArithmeticException _) {
            value = dividend.divide(divisor, ENDLESS);
        }
        return JsonFractions.isLong(value) ? JsonFractions.asFraction(value) : JsonFractions.of(value.doubleValue());
    }

    private PathNumber checkSize() {
        if (digitsOf(dividend) > DIGITS_MAX || digitsOf(divisor) > DIGITS_MAX) {
            throw new PathEvaluationException(
                    "a number needs more than %d digits; use double() to round it".formatted(DIGITS_MAX));
        }
        return this;
    }

    private static long digitsOf(BigDecimal value) {
        return Math.max((long) value.precision() - value.scale(), 0) + Math.max(value.scale(), 0);
    }
}
