package dev.weft.trainer.feed.encoding;

import java.util.List;

/** A column of a source or of an input to score, with its SQL type and what the encoding makes of that type. */
public record Column(String name, String type, Kind kind) {
    public enum Kind {
        NUMBER,
        DATE,
        TIMESTAMP,
        TIME,
        /** Text and booleans. */
        CATEGORY,
        VECTOR,
        BAG,
        UNSUPPORTED
    }

    public static int positionOf(String name, List<Column> columns) {
        for (int position = 0; position < columns.size(); position++) {
            if (columns.get(position).name().equalsIgnoreCase(name)) {
                return position;
            }
        }
        throw new EncodingException("The model needs a column '%s', but there are only: %s"
                .formatted(
                        name,
                        String.join(
                                ", ",
                                columns.stream().map(Column::name).limit(20).toList())));
    }
}
