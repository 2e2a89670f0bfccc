package dev.weft.sql.table;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A table's columns and how its rows are split among files. Partition and bucket columns are named by field. */
public record Definition(
        List<Column> columns,
        List<String> partitionedBy,
        List<String> bucketedBy,
        int bucketCount,
        Optional<String> comment) {
    public Definition {
        columns = List.copyOf(columns);
        partitionedBy = List.copyOf(partitionedBy);
        bucketedBy = List.copyOf(bucketedBy);
    }

    /** The fields whose values decide which file a row goes to. */
    public List<String> layoutFields() {
        return Stream.concat(partitionedBy.stream(), bucketedBy.stream())
                .distinct()
                .toList();
    }

    public List<String> namesOf(List<String> fields) {
        return fields.stream().map(field -> columns.get(indexOf(field)).name()).toList();
    }

    public int indexOf(String field) {
        return columns.stream().map(Column::field).toList().indexOf(field);
    }

    public Definition withColumns(List<Column> newColumns) {
        return new Definition(newColumns, partitionedBy, bucketedBy, bucketCount, comment);
    }

    public Definition withColumn(String field, UnaryOperator<Column> change) {
        return withColumns(columns.stream()
                .map(column -> column.field().equals(field) ? change.apply(column) : column)
                .toList());
    }

    public Definition withComment(Optional<String> newComment) {
        return new Definition(columns, partitionedBy, bucketedBy, bucketCount, newComment);
    }
}
