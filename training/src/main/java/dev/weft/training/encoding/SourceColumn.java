package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * A column of a source or of an input to score, with its SQL type and what the encoding makes of that type.
 *
 * @param fields of the rows in a series
 */
public record SourceColumn(
        String name,
        String type,
        Kind kind,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SourceColumn> fields) {
    public enum Kind {
        NUMBER,
        DATE,
        TIMESTAMP,
        TIME,
        /** Text and booleans. */
        CATEGORY,
        VECTOR,
        BAG,
        /** An array of rows of numbers, booleans, dates and times. It is read as a vector of all their fields. */
        SERIES,
        UNSUPPORTED
    }

    public SourceColumn {
        fields = Objects.requireNonNullElse(fields, List.of());
    }

    public SourceColumn(String name, String type, Kind kind) {
        this(name, type, kind, List.of());
    }

    public boolean isMap() {
        return type.startsWith("map(");
    }

    /** Does as {@link #positionOf} does, in a time that does not grow with the number of columns. */
    public static ToIntFunction<String> positionsIn(List<SourceColumn> columns) {
        Map<String, Integer> positions = new TreeMap<>(ColumnSpelling.ORDER);
        for (int position = 0; position < columns.size(); position++) {
            positions.merge(columns.get(position).name(), position, (_, _) -> -1);
        }
        return name -> {
            int position = positions.getOrDefault(name, -1);
            return position >= 0 ? position : positionOf(name, columns);
        };
    }

    public static int positionOf(String name, List<SourceColumn> columns) {
        int[] found = IntStream.range(0, columns.size())
                .filter(position ->
                        ColumnSpelling.matching(name).test(columns.get(position).name()))
                .toArray();
        if (found.length > 1) {
            int[] same = Arrays.stream(found)
                    .filter(position ->
                            ColumnSpelling.same(name, columns.get(position).name()))
                    .toArray();
            found = same.length > 0 ? same : found;
        }
        if (found.length == 1) {
            return found[0];
        }
        if (found.length > 1) {
            throw new EncodingException(
                    "The model needs one column '%s', but there are %d".formatted(name, found.length));
        }
        throw new EncodingException("The model needs a column '%s', but there are only: %s"
                .formatted(
                        name,
                        String.join(
                                ", ",
                                columns.stream()
                                        .map(SourceColumn::name)
                                        .limit(20)
                                        .toList())));
    }
}
