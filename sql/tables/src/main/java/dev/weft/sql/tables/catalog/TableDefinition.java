package dev.weft.sql.tables.catalog;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A table's columns and how its rows are split among files. Partition and bucket columns are named by field. */
public record TableDefinition(
        List<TableColumn> columns,
        List<String> partitionedBy,
        List<String> bucketedBy,
        int bucketCount,
        Optional<String> comment) {
    public TableDefinition {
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

    public List<String> bloomFilterFields() {
        return columns.stream()
                .filter(TableColumn::bloomFilter)
                .map(TableColumn::field)
                .toList();
    }

    public List<String> namesOf(List<String> fields) {
        return fields.stream().map(field -> columns.get(indexOf(field)).name()).toList();
    }

    public int indexOf(String field) {
        return columns.stream().map(TableColumn::field).toList().indexOf(field);
    }

    public TableDefinition withColumns(List<TableColumn> newColumns) {
        return new TableDefinition(newColumns, partitionedBy, bucketedBy, bucketCount, comment);
    }

    public TableDefinition withColumn(String field, UnaryOperator<TableColumn> change) {
        return withColumns(columns.stream()
                .map(column -> column.field().equals(field) ? change.apply(column) : column)
                .toList());
    }

    /** Leaves out comments and Bloom filters, which change no row. */
    TableDefinition essentials() {
        return withColumns(columns.stream()
                        .map(column -> column.withComment(Optional.empty()).withBloomFilter(false))
                        .toList())
                .withComment(Optional.empty());
    }

    public TableDefinition withComment(Optional<String> newComment) {
        return new TableDefinition(columns, partitionedBy, bucketedBy, bucketCount, newComment);
    }
}
