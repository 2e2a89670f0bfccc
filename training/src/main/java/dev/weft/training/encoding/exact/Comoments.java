package dev.weft.training.encoding.exact;

import java.math.BigDecimal;
import java.math.MathContext;

/** How two numbers vary together, the same in whatever order their pairs are added or merged. */
public record Comoments(Moments y, Moments x, ExactSum products) {
    public Comoments() {
        this(new Moments(), new Moments(), new ExactSum());
    }

    public void add(double dependent, double independent) {
        y.add(dependent);
        x.add(independent);
        if (Double.isFinite(dependent) && Double.isFinite(independent)) {
            products.addProduct(dependent, independent, 1);
        }
    }

    public void add(Comoments other) {
        y.add(other.y);
        x.add(other.x);
        products.add(other.products);
    }

    public long count() {
        return x.count();
    }

    /** @param divisor the count or, for a sample, one less */
    public double covariance(long divisor) {
        return quotient(scatter(), BigDecimal.valueOf(count()).multiply(BigDecimal.valueOf(divisor)));
    }

    /** It is NaN unless both numbers vary. */
    public double correlation() {
        return quotient(
                scatter(),
                x.scatter().multiply(y.scatter(), MathContext.DECIMAL128).sqrt(MathContext.DECIMAL128));
    }

    /** The slope of the line of least squares. It is NaN unless x varies, and so is the intercept. */
    public double slope() {
        return quotient(scatter(), x.scatter());
    }

    public double intercept() {
        return quotient(
                y.sum()
                        .exact()
                        .multiply(x.squares().exact())
                        .subtract(x.sum().exact().multiply(products.exact())),
                x.scatter());
    }

    /** The covariance, times the square of the count. */
    private BigDecimal scatter() {
        return products.exact()
                .multiply(BigDecimal.valueOf(count()))
                .subtract(x.sum().exact().multiply(y.sum().exact()));
    }

    private double quotient(BigDecimal dividend, BigDecimal divisor) {
        return x.sum().isFinite() && y.sum().isFinite() && divisor.signum() != 0
                ? dividend.divide(divisor, MathContext.DECIMAL128).doubleValue()
                : Double.NaN;
    }
}
