package dev.weft.training.encoding;

import java.util.List;

/**
 * Reads as how many rows each row counts. That is 1 if the model has no such column, or if its value is NULL. A row of weight 0 is
 * neither fitted to, trained on nor held out, so nothing else in it matters.
 */
public final class SampleWeights {
    private static final int NONE = -1;

    /** Weights whose largest is within two to this power of 1 are taken as they are. */
    private static final int PLAIN_EXPONENT_MAX = 48;

    private final int exponent;
    private final String name;
    private final int position;

    public SampleWeights(Encoding encoding, List<SourceColumn> columns) {
        exponent = encoding.weightExponent();
        name = encoding.sampleWeight().orElse("");
        position = encoding.sampleWeight().isPresent() ? SourceColumn.positionOf(name, columns) : NONE;
        if (position != NONE) {
            check(columns.get(position));
        }
    }

    public static void check(SourceColumn column) {
        if (column.kind() != SourceColumn.Kind.NUMBER) {
            throw new EncodingException("Column '%s' of type %s cannot be the sample_weight: it must be a number"
                    .formatted(column.name(), column.type()));
        }
    }

    /** The power of two by which to divide weights. A common factor changes no weighted mean. */
    public static int exponentFor(double largest) {
        int exponent = Math.getExponent(largest);
        return largest == 0 || Math.abs(exponent) <= PLAIN_EXPONENT_MAX ? 0 : exponent;
    }

    public float of(RowPage page, int row) {
        float weight = position == NONE ? 1 : (float) Math.scalb(of(name, page.column(position), row), -exponent);
        if (Float.isInfinite(weight)) {
            throw tooLarge();
        }
        return weight;
    }

    public boolean isZero(RowPage page, int row) {
        return position != NONE && isZero(page.column(position), row);
    }

    public static boolean isZero(Cells weights, int row) {
        return !weights.isNull(row) && weights.number(row) == 0;
    }

    public EncodingException tooLarge() {
        return new EncodingException(
                "Column '%s' has weights that are far larger than those that the model was fitted to; mend them, or REFIT the model"
                        .formatted(name));
    }

    public static double of(String column, Cells cells, int row) {
        double weight = cells.isNull(row) ? 1 : cells.number(row);
        if (!(weight >= 0 && Double.isFinite(weight))) {
            throw new EncodingException(
                    "Column '%s' is the sample_weight, so it must be finite and at least 0 in every row"
                            .formatted(column));
        }
        return weight;
    }
}
