package dev.weft.training.encoding;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads a row's label as the position of its class, or as a regression's quantity. */
public final class LabelEncoder {
    /** The label of a row whose class the model was not created with, or whose quantity is wild. */
    public static final float UNKNOWN_CLASS = Float.NEGATIVE_INFINITY;

    private static final Set<String> WHOLE_NUMBERS = Set.of("tinyint", "smallint", "integer", "bigint");
    private static final int NUMBERED_CLASSES = 256;

    private final int column;
    private final boolean regression;
    private final boolean numeric;
    private final Optional<Feature.Scaling> scaling;
    private final Map<String, Integer> classes;
    /**
     * The positions of the classes that are small whole numbers. Every row of a scan is looked up, and these labels
     * need not become text for that.
     */
    private final double[] byNumber;

    public LabelEncoder(PredictionTarget target, List<SourceColumn> columns) {
        check(target, columns);
        column = SourceColumn.positionOf(target.column(), columns);
        regression = target instanceof PredictionTarget.Quantity;
        numeric = columns.get(column).kind() == SourceColumn.Kind.NUMBER;
        scaling = target instanceof PredictionTarget.Quantity quantity ? quantity.scaling() : Optional.empty();
        classes = target instanceof PredictionTarget.Classes all ? positionsOf(all, columns.get(column)) : Map.of();
        byNumber = new double
                [!regression && WHOLE_NUMBERS.contains(columns.get(column).type()) ? NUMBERED_CLASSES : 0];
        Arrays.setAll(byNumber, number -> positionOf(Integer.toString(number)));
    }

    /** A column that has been widened from real to double spells the class 0.1 as 0.10000000149011612. */
    private static Map<String, Integer> positionsOf(PredictionTarget.Classes classes, SourceColumn label) {
        Map<String, Integer> fitted = FeatureEncoder.positionsOf(classes.values());
        if (!classes.type().equals("real") || !label.type().equals("double")) {
            return fitted;
        }
        Map<String, Integer> both = new HashMap<>(fitted);
        fitted.forEach((text, position) -> {
            double widened = Float.parseFloat(text);
            if (Double.isFinite(widened)) {
                both.putIfAbsent(
                        BigDecimal.valueOf(widened).stripTrailingZeros().toPlainString(), position);
            }
        });
        return both;
    }

    /** Throws unless the label has a column that can hold it. */
    public static void check(PredictionTarget target, List<SourceColumn> columns) {
        SourceColumn label = columns.get(SourceColumn.positionOf(target.column(), columns));
        boolean fits = switch (label.kind()) {
            case NUMBER -> true;
            case CATEGORY, DATE -> target instanceof PredictionTarget.Classes;
            case TIMESTAMP, TIME, VECTOR, BAG, SERIES, UNSUPPORTED -> false;
        };
        if (!fits) {
            throw new EncodingException(
                    "The model needs label '%s' to be %s, not %s".formatted(label.name(), target.type(), label.type()));
        }
    }

    /** What the network is to learn. Only a finite result can be trained on. */
    public double encode(RowPage rowPage, int row) {
        double label = actual(rowPage, row);
        if (scaling.isEmpty() || Double.isNaN(label)) {
            return label;
        }
        return scaling.get().covers(label) ? scaling.get().apply(label) : UNKNOWN_CLASS;
    }

    /** What a prediction is compared with, or NaN if the label is missing. */
    public double actual(RowPage rowPage, int row) {
        Cells labels = rowPage.column(column);
        if (labels.isNull(row)) {
            return Double.NaN;
        }
        if (regression) {
            double quantity = labels.number(row);
            return Float.isFinite((float) quantity) ? quantity : Double.NaN;
        }
        double number = byNumber.length > 0 ? labels.number(row) : -1;
        double position =
                number >= 0 && number < byNumber.length ? byNumber[(int) number] : positionOf(labels.text(row));
        // NaN and the infinities count as NULL, except in an older model that has them among its classes.
        return position == UNKNOWN_CLASS && numeric && !Double.isFinite(labels.number(row)) ? Double.NaN : position;
    }

    private double positionOf(String label) {
        Integer position = classes.get(label);
        return position == null ? UNKNOWN_CLASS : position;
    }
}
