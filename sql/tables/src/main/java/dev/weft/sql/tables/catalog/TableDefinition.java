package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A table's columns and how its rows are split among files. Partition, bucket and sorting columns are named by field. */
public record TableDefinition(
        List<TableColumn> columns,
        List<String> partitionedBy,
        List<String> bucketedBy,
        int bucketCount,
        Optional<String> comment,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<List<String>> sortedBy) {
    public TableDefinition(
            List<TableColumn> columns,
            List<String> partitionedBy,
            List<String> bucketedBy,
            int bucketCount,
            Optional<String> comment) {
        this(columns, partitionedBy, bucketedBy, bucketCount, comment, Optional.empty());
    }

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

    /** The fields by which new files are sorted. */
    public List<String> sortingFields() {
        return sortedBy.orElse(List.of());
    }

    public TableDefinition withSortingFields(List<String> fields) {
        return new TableDefinition(
                columns,
                partitionedBy,
                bucketedBy,
                bucketCount,
                comment,
                Optional.of(List.copyOf(fields)).filter(_ -> !fields.isEmpty()));
    }

    public List<String> namesOf(List<String> fields) {
        return fields.stream().map(field -> columns.get(indexOf(field)).name()).toList();
    }

    public int indexOf(String field) {
        return columns.stream().map(TableColumn::field).toList().indexOf(field);
    }

    public TableDefinition withColumns(List<TableColumn> newColumns) {
        return new TableDefinition(newColumns, partitionedBy, bucketedBy, bucketCount, comment, sortedBy);
    }

    public TableDefinition withColumn(String field, UnaryOperator<TableColumn> change) {
        return withColumns(columns.stream()
                .map(column -> column.field().equals(field) ? change.apply(column) : column)
                .toList());
    }

    /** Leaves out comments, sorting and Bloom filters, which change no row. */
    TableDefinition essentials() {
        return withColumns(columns.stream()
                        .map(column -> column.withComment(Optional.empty()).withBloomFilter(false))
                        .toList())
                .withSortingFields(List.of())
                .withComment(Optional.empty());
    }

    public TableDefinition withComment(Optional<String> newComment) {
        return new TableDefinition(columns, partitionedBy, bucketedBy, bucketCount, newComment, sortedBy);
    }
}
