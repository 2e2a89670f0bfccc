package dev.weft.trainer.feed.encoding;

import java.util.List;
import java.util.Map;

/** Reads a row's label as the position of its class, or as a regression's quantity. */
public final class LabelEncoder {
    /** Stands for a class that the model was not created with. */
    public static final float UNKNOWN_CLASS = Float.NEGATIVE_INFINITY;

    private final int column;
    private final boolean regression;
    private final Map<String, Integer> classes;

    public LabelEncoder(Target target, List<Column> columns) {
        check(target, columns);
        column = Column.positionOf(target.column(), columns);
        regression = target instanceof Target.Quantity;
        classes = target instanceof Target.Classes all ? FeatureEncoder.positionsOf(all.values()) : Map.of();
    }

    /** Throws unless the label has a column that can hold it. */
    public static void check(Target target, List<Column> columns) {
        Column label = columns.get(Column.positionOf(target.column(), columns));
        boolean fits = switch (label.kind()) {
            case NUMBER -> true;
            case CATEGORY, DATE -> target instanceof Target.Classes;
            case TIMESTAMP, TIME, VECTOR, BAG, UNSUPPORTED -> false;
        };
        if (!fits) {
            throw new EncodingException(
                    "The model needs label '%s' to be %s, not %s".formatted(label.name(), target.type(), label.type()));
        }
    }

    /** NaN if the label is missing. Only a finite result can be trained on. */
    public double encode(Rows rows, int row) {
        Cells labels = rows.column(column);
        if (labels.isNull(row)) {
            return Double.NaN;
        }
        if (regression) {
            double quantity = labels.number(row);
            return Float.isFinite((float) quantity) ? quantity : Double.NaN;
        }
        Integer position = classes.get(labels.text(row));
        return position == null ? UNKNOWN_CLASS : position;
    }
}
