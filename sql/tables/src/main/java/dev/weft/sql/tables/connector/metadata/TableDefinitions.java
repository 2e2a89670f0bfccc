package dev.weft.sql.tables.connector.metadata;

import static io.trino.spi.StandardErrorCode.INVALID_TABLE_PROPERTY;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.scope.ResolvedTable;
import dev.weft.sql.tables.parquet.BloomFilters;
import dev.weft.sql.tables.parquet.CutTimes;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.tables.parquet.Vectors;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.session.PropertyMetadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeId;
import io.trino.spi.type.TypeManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Translates between Trino's description of a table, with its properties, and our own. */
public final class TableDefinitions {
    static final String KEEP_VERSIONS = "keep_versions";
    static final String BLOOM_FILTER_COLUMNS = "bloom_filter_columns";
    static final String SORTED_BY = "sorted_by";
    private static final String PARTITIONED_BY = "partitioned_by";
    private static final String BUCKETED_BY = "bucketed_by";
    private static final String BUCKET_COUNT = "bucket_count";
    private static final int KEEP_VERSIONS_DEFAULT = 10;
    private static final int KEEP_VERSIONS_MAX = 1000;
    private static final int BUCKETS_MAX = 100_000;
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z0-9_]{1,128}");

    public static final List<PropertyMetadata<?>> PROPERTIES = List.of(
            // Partitions let a query read only the values that it picks: in a table of 2,526 days, counting one took
            // 0.27 s and counting all 2.7 s. They are off because they make many small files (4,549 for 207 MB there),
            // and scans skip files by their bounds anyway. Use them for a large table if most queries pick a few values
            // of one column. See journal/table-format.md.
            columnList(PARTITIONED_BY, "Columns whose values each get files of their own"),
            // With buckets a lookup by key reads one bucket. They are off because most tables need no layout, and joins
            // do not use them. Give them to a large table whose rows are looked up by a key. See
            // journal/table-format.md, and docs/tables.md for the advice.
            columnList(BUCKETED_BY, "Columns whose hash picks a row's bucket"),
            // A lookup in such a column reads a byte a row, and one row group in thirty. They are off because they take
            // that
            // byte on disk too. Name a key that is looked up, and that neither orders nor buckets the rows. See
            // journal/stopping-early.md.
            columnList(BLOOM_FILTER_COLUMNS, "Columns in which single values are looked up"),
            // Sorting lets a range of these columns skip row groups. It is off because writes keep their source's order
            // for
            // nothing. Name the columns that queries filter by, if rows arrive in another order. See
            // journal/row-order.md.
            columnList(SORTED_BY, "Columns by which the rows of new files are sorted"),
            PropertyMetadata.integerProperty(
                    BUCKET_COUNT,
                    "The number of buckets",
                    null,
                    count -> checkRange(BUCKET_COUNT, count, BUCKETS_MAX),
                    false),
            PropertyMetadata.integerProperty(
                    KEEP_VERSIONS,
                    "How many recent versions stay readable",
                    null,
                    count -> checkRange(KEEP_VERSIONS, count, KEEP_VERSIONS_MAX),
                    false));

    private final TypeManager types;

    public TableDefinitions(TypeManager types) {
        this.types = types;
    }

    static Relation.Table emptyTable(ConnectorTableMetadata table) {
        TableVersion empty = new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition(table), List.of());
        return new Relation.Table(
                UUID.randomUUID().toString(),
                1,
                0,
                keepVersions(Optional.ofNullable(table.getProperties().get(KEEP_VERSIONS))),
                empty);
    }

    static boolean isPartitionedOnly(Map<String, Object> properties) {
        return !((List<?>) properties.getOrDefault(PARTITIONED_BY, List.of())).isEmpty()
                && !properties.containsKey(BUCKET_COUNT);
    }

    static int keepVersions(Optional<Object> property) {
        return (int) property.orElse(KEEP_VERSIONS_DEFAULT);
    }

    static TableDefinition definition(ConnectorTableMetadata table) {
        List<TableColumn> columns = table.getColumns().stream()
                .map(column -> PLAIN_NAME.matcher(column.getName()).matches()
                        ? column(column, column.getName())
                        : laterColumn(column))
                .toList();
        List<String> bucketedBy = layoutFields(table, columns, BUCKETED_BY);
        Integer bucketCount = (Integer) table.getProperties().get(BUCKET_COUNT);
        if (bucketedBy.isEmpty() != (bucketCount == null)) {
            throw new TrinoException(
                    INVALID_TABLE_PROPERTY, "Give both %s and %s, or neither".formatted(BUCKETED_BY, BUCKET_COUNT));
        }
        var unsorted = new TableDefinition(
                columns,
                layoutFields(table, columns, PARTITIONED_BY),
                bucketedBy,
                bucketCount == null ? 1 : bucketCount,
                table.getComment());
        TableDefinition plain = withSorting(
                unsorted,
                table.getColumns(),
                Optional.ofNullable(table.getProperties().get(SORTED_BY)));
        return withBloomFilters(
                plain,
                table.getColumns(),
                Optional.ofNullable(table.getProperties().get(BLOOM_FILTER_COLUMNS)));
    }

    /** @param columns the table's, in their order */
    static TableDefinition withBloomFilters(
            TableDefinition table, List<ColumnMetadata> columns, Optional<Object> names) {
        List<String> fields = fields(
                BLOOM_FILTER_COLUMNS,
                (List<?>) names.orElse(List.of()),
                columns,
                table.columns(),
                BloomFilters::supports);
        if (!fields.isEmpty()
                && columns.stream().anyMatch(column -> column.getType().equals(Vectors.TYPE))) {
            throw new TrinoException(
                    INVALID_TABLE_PROPERTY,
                    "A table with an ARRAY(REAL) cannot have %s; use buckets".formatted(BLOOM_FILTER_COLUMNS));
        }
        if (fields.size() > BloomFilters.COLUMNS_MAX) {
            throw new TrinoException(
                    INVALID_TABLE_PROPERTY,
                    "%s takes up to %d columns; name those in which values are looked up"
                            .formatted(BLOOM_FILTER_COLUMNS, BloomFilters.COLUMNS_MAX));
        }
        return table.withColumns(table.columns().stream()
                .map(column -> column.withBloomFilter(fields.contains(column.field())))
                .toList());
    }

    /** @param columns the table's, in their order */
    static TableDefinition withSorting(TableDefinition table, List<ColumnMetadata> columns, Optional<Object> names) {
        return table.withSortingFields(fields(
                SORTED_BY,
                (List<?>) names.orElse(List.of()),
                columns,
                table.columns(),
                type -> type.isOrderable() && !(type instanceof ArrayType || type instanceof RowType)));
    }

    /** Defines a column that is added later. Its field differs from that of any column that the table has ever had. */
    static TableColumn laterColumn(ColumnMetadata column) {
        String stem = PLAIN_NAME.matcher(column.getName()).matches() ? column.getName() : "column";
        return column(
                column,
                stem + "$" + Long.toUnsignedString(ThreadLocalRandom.current().nextLong(), Character.MAX_RADIX));
    }

    /** Refuses the name of the column that DELETE, UPDATE and MERGE add to a table's own. */
    static void checkName(String column) {
        if (column.equals(DataFileReader.ROW_ID.field())) {
            throw new TrinoException(NOT_SUPPORTED, "A column cannot be named '%s'".formatted(column));
        }
    }

    public List<WeftColumn> handles(TableDefinition definition) {
        return definition.columns().stream()
                .map(column -> new WeftColumn(
                        column.name(),
                        column.field(),
                        typeOf(column),
                        column.cutTimes().orElse(CutTimes.NEVER_WIDENED)))
                .toList();
    }

    List<ColumnMetadata> columns(TableDefinition definition) {
        return definition.columns().stream()
                .map(column -> ColumnMetadata.builder()
                        .setName(column.name())
                        .setType(typeOf(column))
                        .setNullable(column.nullable())
                        .setComment(column.comment())
                        .build())
                .toList();
    }

    ConnectorTableMetadata describe(ResolvedTable.Stored stored) {
        TableDefinition definition = stored.version().definition();
        Map<String, Object> properties = new HashMap<>();
        if (!definition.partitionedBy().isEmpty()) {
            properties.put(PARTITIONED_BY, definition.namesOf(definition.partitionedBy()));
        }
        if (!definition.bucketedBy().isEmpty()) {
            properties.put(BUCKETED_BY, definition.namesOf(definition.bucketedBy()));
            properties.put(BUCKET_COUNT, definition.bucketCount());
        }
        if (!definition.bloomFilterFields().isEmpty()) {
            properties.put(BLOOM_FILTER_COLUMNS, definition.namesOf(definition.bloomFilterFields()));
        }
        definition.sortedBy().ifPresent(fields -> properties.put(SORTED_BY, definition.namesOf(fields)));
        if (stored.table().keepVersions() != KEEP_VERSIONS_DEFAULT) {
            properties.put(KEEP_VERSIONS, stored.table().keepVersions());
        }
        return new ConnectorTableMetadata(stored.name(), columns(definition), properties, definition.comment());
    }

    private Type typeOf(TableColumn column) {
        return types.getType(TypeId.of(column.type()));
    }

    private static TableColumn column(ColumnMetadata column, String field) {
        checkName(column.getName());
        StoredType.check(column.getType());
        return new TableColumn(
                column.getName(),
                field,
                column.getType().getTypeId().getId(),
                column.isNullable(),
                column.getComment());
    }

    private static List<String> layoutFields(ConnectorTableMetadata table, List<TableColumn> columns, String property) {
        return fields(
                property,
                (List<?>) table.getProperties().getOrDefault(property, List.of()),
                table.getColumns(),
                columns,
                ValueHash::supports);
    }

    private static List<String> fields(
            String property,
            List<?> named,
            List<ColumnMetadata> described,
            List<TableColumn> columns,
            Predicate<Type> suits) {
        List<String> names = columns.stream().map(TableColumn::name).toList();
        List<String> fields = new ArrayList<>();
        for (Object name : named) {
            int index = names.indexOf(String.valueOf(name).toLowerCase(Locale.ENGLISH));
            if (index < 0) {
                throw new TrinoException(
                        INVALID_TABLE_PROPERTY, "%s names '%s', which is not a column".formatted(property, name));
            }
            Type type = described.get(index).getType();
            if (!suits.test(type)) {
                throw new TrinoException(
                        INVALID_TABLE_PROPERTY,
                        "%s cannot use '%s', which is of type %s".formatted(property, name, type.getDisplayName()));
            }
            fields.add(columns.get(index).field());
        }
        return fields.stream().distinct().toList();
    }

    private static PropertyMetadata<?> columnList(String name, String description) {
        return new PropertyMetadata<>(
                name,
                description,
                new ArrayType(VARCHAR),
                List.class,
                null,
                false,
                value -> (List<?>) value,
                value -> value);
    }

    private static void checkRange(String property, int value, int max) {
        if (value < 1 || value > max) {
            throw new TrinoException(INVALID_TABLE_PROPERTY, "%s must be between 1 and %d".formatted(property, max));
        }
    }
}
