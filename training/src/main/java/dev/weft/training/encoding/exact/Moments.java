package dev.weft.training.encoding.exact;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.math.MathContext;

/** The count, mean and variance of some numbers, the same in whatever order they are added or merged. */
public final class Moments {
    @JsonProperty
    private long count;

    @JsonProperty
    private final ExactSum sum;

    @JsonProperty
    private final ExactSum squares;

    public Moments() {
        this(0, new ExactSum(), new ExactSum());
    }

    @JsonCreator
    public Moments(
            @JsonProperty("count") long count,
            @JsonProperty("sum") ExactSum sum,
            @JsonProperty("squares") ExactSum squares) {
        this.count = count;
        this.sum = sum;
        this.squares = squares;
    }

    public void add(double value) {
        count++;
        sum.add(value);
        squares.addSquare(value);
    }

    public void add(Moments other) {
        count += other.count;
        sum.add(other.sum);
        squares.add(other.squares);
    }

    public long count() {
        return count;
    }

    public ExactSum sum() {
        return sum;
    }

    public ExactSum squares() {
        return squares;
    }

    /** The squared distances from the mean, summed and divided by the count or, for a sample, by one less. */
    public double variance(long divisor) {
        return squares.isFinite() ? wideVariance(divisor).doubleValue() : Double.NaN;
    }

    /** The root of the variance. It may fit in a double although the variance does not. */
    public double deviation(long divisor) {
        double variance = variance(divisor);
        return variance < Double.MIN_NORMAL || Double.isInfinite(variance)
                ? wideVariance(divisor).sqrt(MathContext.DECIMAL128).doubleValue()
                : Math.sqrt(variance);
    }

    private BigDecimal wideVariance(long divisor) {
        return scatter()
                .divide(BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(divisor)), MathContext.DECIMAL128);
    }

    /** The variance, times the square of the count. */
    BigDecimal scatter() {
        return squares.exact()
                .multiply(BigDecimal.valueOf(count))
                .subtract(sum.exact().pow(2));
    }
}
