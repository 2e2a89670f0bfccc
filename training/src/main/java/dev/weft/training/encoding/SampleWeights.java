package dev.weft.training.encoding;

import java.util.List;

/** Reads how much each row counts in the loss. A row counts 1 if the model has no such column, or if its value is NULL. */
public final class SampleWeights {
    private static final int NONE = -1;

    private final String name;
    private final int position;

    public SampleWeights(Encoding encoding, List<SourceColumn> columns) {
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

    public float of(RowPage page, int row) {
        return position == NONE ? 1 : of(name, page.column(position), row);
    }

    public static float of(String column, Cells cells, int row) {
        float weight = cells.isNull(row) ? 1 : (float) cells.number(row);
        if (!(weight >= 0 && Float.isFinite(weight))) {
            throw new EncodingException(
                    "Column '%s' is the sample_weight, so it must be finite and at least 0 in every row"
                            .formatted(column));
        }
        return weight;
    }
}
