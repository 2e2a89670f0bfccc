package dev.weft.sql.lake.iceberg;

import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static org.apache.iceberg.expressions.Expressions.and;
import static org.apache.iceberg.expressions.Expressions.in;
import static org.apache.iceberg.expressions.Expressions.isNull;
import static org.apache.iceberg.expressions.Expressions.notIn;
import static org.apache.iceberg.expressions.Expressions.notNaN;
import static org.apache.iceberg.expressions.Expressions.notNull;
import static org.apache.iceberg.expressions.Expressions.or;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.InvalidCodePointException;
import io.airlift.slice.Slice;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.PartitionData;
import io.trino.plugin.iceberg.PartitionTransforms.ColumnTransform;
import io.trino.plugin.iceberg.TypeConverter;
import io.trino.plugin.iceberg.delete.DeleteFile;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ContentScanTask;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Bound;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Cures for the wrong answers of Trino's Iceberg connector. The engine's agent finds this class by its name. */
public final class IcebergMends {
    private IcebergMends() {}

    /**
     * Iceberg compares in a total order, with NULL first, NaN last, and -0.0 before 0.0. Trino hands it SQL's comparisons
     * as they are, and does not test a partition's rows again.
     */
    @Fault(
            is =
                    "`<` takes the partition of NULL and `>` that of NaN, and the two zeros differ. An `IN` takes nanoseconds for microseconds",
            cure = "The condition says what SQL makes of each, and has no `IN` of nanoseconds",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/ExpressionConverter.toIcebergExpression")
    public static Expression condition(MethodHandle original, String column, Type type, Domain domain)
            throws Throwable {
        var condition = (Expression) original.invoke(column, type, domain);
        if (domain.getValues().isAll() || domain.getValues().isNone()) {
            return condition;
        }
        if (type.equals(TimestampType.TIMESTAMP_NANOS) || type.equals(TimestampWithTimeZoneType.TIMESTAMP_TZ_NANOS)) {
            condition = rangeByRange(
                    original, column, type, domain.getValues().getRanges().getOrderedRanges());
        } else if (isFloating(type)) {
            List<?> zeros = type == REAL ? List.of(-0f, 0f) : List.of(-0d, 0d);
            Object zero = type == REAL ? (Object) 0L : (Object) 0d;
            condition = and(
                    notNaN(column),
                    domain.includesNullableValue(zero)
                            ? or(condition, in(column, zeros))
                            : and(condition, notIn(column, zeros)));
        }
        condition = and(notNull(column), condition);
        return domain.isNullAllowed() ? or(isNull(column), condition) : condition;
    }

    /** Iceberg takes the nanoseconds of an IN for microseconds when it compares partitions, but not those of an equality. */
    private static Expression rangeByRange(MethodHandle original, String column, Type type, List<Range> ranges)
            throws Throwable {
        if (ranges.size() == 1) {
            return (Expression) original.invoke(column, type, Domain.create(ValueSet.ofRanges(ranges), false));
        }
        int half = ranges.size() / 2;
        return or(
                rangeByRange(original, column, type, ranges.subList(0, half)),
                rangeByRange(original, column, type, ranges.subList(half, ranges.size())));
    }

    /** Iceberg looks a partition's value up in the texts of an IN, and their set fails if that value is NULL. */
    @Fault(
            is = "An `IN` of texts fails at the partition of NULL",
            cure = "No such set holds NULL",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/util/WrapperSet.contains")
    public static boolean contains(MethodHandle original, Object set, Object value) throws Throwable {
        return value != null && (boolean) original.invoke(set, value);
    }

    /**
     * Before 1970, Iceberg also reads the partition after the last one that matches, because early writers put rows there.
     * So a range that begins or ends by then does not select whole partitions, and its rows must be tested.
     */
    @Fault(
            is = "A range that ends before 1970 takes one partition too many, and one beyond all partitions fails",
            cure = "Its rows are tested",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergUtil.canEnforceRangeWithPartitioningField")
    public static boolean selectsWholePartitions(
            MethodHandle original, PartitionField field, ColumnTransform transform, Range range, MethodHandle equal)
            throws Throwable {
        try {
            List<Object> partitions = Stream.concat(range.getLowValue().stream(), range.getHighValue().stream())
                    .map(bound ->
                            transform.valueTransform().apply(TypeUtils.writeNativeValue(range.getType(), bound), 0))
                    .toList();
            return (boolean) original.invoke(field, transform, range, equal)
                    && TruncationMends.isSound(field.transform())
                    && !(transform.temporal() && partitions.stream().anyMatch(partition -> (long) partition <= 0));
        } catch (TrinoException _) {
            // A bound is in no partition that can be stored.
            return false;
        }
    }

    /** Trino reads a JSON number as a decimal, which has no -0.0. So floating values are all written as texts. */
    @Fault(
            is = "A partition of an infinity or -0.0 is stored as 0.0",
            cure = "Floating values travel as texts. `iceberg.IcebergFactory` keeps the two zeros in separate files",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/PartitionData.toJson")
    public static String writePartition(MethodHandle original, StructLike partition) throws Throwable {
        var values = new Object[partition.size()];
        for (int index = 0; index < values.length; index++) {
            Object value = partition.get(index, Object.class);
            values[index] = value instanceof Double || value instanceof Float ? value.toString() : value;
        }
        return (String) original.invoke(new PartitionData(values));
    }

    /** Trino knows only NaN among the texts that stand for a floating value, and takes the infinities for zero. */
    @Fault.SameAs("IcebergMends.writePartition")
    @Mend("plugin/iceberg/PartitionData.getValue")
    public static Object readPartitionValue(MethodHandle original, JsonNode value, org.apache.iceberg.types.Type type)
            throws Throwable {
        if (value.isTextual() && type instanceof Types.DoubleType) {
            return Double.valueOf(value.asText());
        }
        if (value.isTextual() && type instanceof Types.FloatType) {
            return Float.valueOf(value.asText());
        }
        return original.invoke(value, type);
    }

    /**
     * Trino looks for conflicts only in the partitions that a change has written, so two MERGEs can insert one key into
     * two. It also fails if one of them is NaN. Conflicts are sought in all that the change has read.
     */
    @Fault(
            is =
                    "Two `MERGE`s insert one key into different partitions, and a change to the partition of NaN fails as it commits",
            cure = "Conflicts are sought in all that the statement has read",
            test = "`OtherPeoplesFilesTest`")
    @Mend("plugin/iceberg/IcebergMetadata.extractTupleDomainsFromCommitTasks")
    public static Object partitionsOfConflicts(
            MethodHandle original, Object handle, Object table, Object files, Object types) {
        return TupleDomain.all();
    }

    /** Trino reads a file's bounds in the types of the last write, although a column may have been widened since. */
    @Fault(
            is = "A filter on a widened column fails until the next write",
            cure = "Bounds are read in the column's type",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergSplitSource.createFileStatisticsDomain")
    public static Object valuesOfFile(
            MethodHandle original,
            Map<Integer, org.apache.iceberg.types.Type> types,
            Object lows,
            Object highs,
            Map<Integer, Long> nulls,
            List<IcebergColumnHandle> columns)
            throws Throwable {
        var current = new HashMap<Integer, org.apache.iceberg.types.Type>();
        for (IcebergColumnHandle column : columns) {
            Type type = column.getType();
            current.put(
                    column.getId(),
                    type == DOUBLE || type instanceof DecimalType
                            ? TypeConverter.toIcebergType(type, column.getColumnIdentity())
                            : types.get(column.getId()));
        }
        Set<Integer> fields = columns.stream()
                .filter(column -> !column.isBaseColumn())
                .map(IcebergColumnHandle::getId)
                .collect(Collectors.toSet());
        // See mayHaveNull.
        Map<Integer, Long> trusted = nulls == null ? null : Maps.filterKeys(nulls, id -> !fields.contains(id));
        return original.invoke(current, lows, highs, trusted, columns);
    }

    /** A name has a dot if it is a field's. A column's may have one too, whose files are then read needlessly. */
    @Fault(
            is =
                    "`IS NULL` on a field skips the files in which only its row is NULL, since Iceberg's own writers do not count those",
            cure = "No file is skipped by a field's count of NULLs",
            test = "`OtherEnginesTest`")
    @Mend("/org/apache/iceberg/expressions/InclusiveMetricsEvaluator$MetricsEvalVisitor.isNull")
    public static Boolean mayHaveNull(MethodHandle original, Object file, Bound<?> term) throws Throwable {
        return term.ref().name().contains(".") || (Boolean) original.invoke(file, term);
    }

    @Fault(
            is =
                    "A filter skips a file of rows or of deletions by bounds that are false, in another order, or of other rows",
            cure = "`DoubtfulMetrics` lists those that count for nothing",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/ManifestReader.open")
    public static Object entries(MethodHandle original, ManifestReader<?> manifest, Schema fields) throws Throwable {
        var entries = (CloseableIterable<?>) original.invoke(manifest, fields);
        return CloseableIterable.transform(entries, entry -> {
            DoubtfulMetrics.drop(entry, manifest);
            return entry;
        });
    }

    @Fault(
            is = "A table with a column of `fixed[n]` cannot be read",
            cure = "Its bounds, and its values in Avro, are read as those of `binary`",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergTypes.convertIcebergValueToTrino")
    public static Object fixedBytes(MethodHandle original, Object type, Object value) throws Throwable {
        return original.invoke(type instanceof Types.FixedType ? Types.BinaryType.get() : type, value);
    }

    @Fault.SameAs("IcebergMends.fixedBytes")
    @Mend("plugin/iceberg/IcebergAvroDataConversion.serializeToTrinoBlock")
    public static void fixedBytesOfAvro(
            MethodHandle original, Type type, org.apache.iceberg.types.Type stored, BlockBuilder out, Object value)
            throws Throwable {
        boolean isTakenForBinary = stored instanceof Types.BinaryType;
        original.invoke(
                type, stored, out, isTakenForBinary && value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
    }

    /** Trino needs the number only to name a service's next version, which a random part keeps apart anyway. */
    @Fault(
            is = "A version that is numbered by its time in milliseconds cannot be read",
            cure = "A number beyond 32 bits counts as 0 there",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergUtil.parseVersion")
    public static int numberOfVersion(MethodHandle original, String name) throws Throwable {
        try {
            return (int) original.invoke(name);
        } catch (NumberFormatException _) {
            return 0;
        }
    }

    /** Trino shortens a long maximum and raises its last character, which may have no successor. */
    @Fault(
            is =
                    "A long text of the last character of Unicode gives a file of ORC an empty maximum, and filters skip its rows",
            cure = "Such a file has no maximum",
            test = "`IcebergFiltersTest`")
    @Mend("orc/metadata/statistics/StringStatisticsBuilder$StringCompactor.truncateMax")
    public static @Nullable Slice greatestText(MethodHandle original, Slice text, int bytes) throws Throwable {
        try {
            var bound = (Slice) original.invoke(text, bytes);
            return bound.compareTo(text) < 0 ? null : bound;
        } catch (InvalidCodePointException _) {
            return null;
        }
    }

    /** Trino numbers the rows of each part of an Avro file from zero, and deletes rows by those numbers. So it reads such a file whole. */
    @Fault(
            is = "Trino numbers the rows of each part of an Avro file from zero, and so deletes other rows",
            cure = "Such a file is read whole",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/BaseContentScanTask.split")
    public static Object parts(MethodHandle original, Object task, long bytes) throws Throwable {
        return ((ContentScanTask<?>) task).file().format() == FileFormat.AVRO
                ? List.of(task)
                : original.invoke(task, bytes);
    }

    /** Trino looks for the key of an equality delete among the table's columns. For a field of a row it reads NULL, which matches every row. */
    @Fault(
            is = "An equality delete by a field of a row hides every row",
            cure = "It is refused",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergPageSourceProvider.requiredColumnsForDeletes")
    public static Object keysOfDeletions(
            MethodHandle original, Object reader, Schema schema, List<DeleteFile> deletions) throws Throwable {
        for (DeleteFile deletion : deletions) {
            if (deletion.equalityFieldIds().stream()
                    .anyMatch(key -> schema.asStruct().field(key) == null)) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        deletion.path()
                                + " deletes rows by a nested or dropped field, which is not supported; have the program that wrote it compact the table");
            }
        }
        return original.invoke(reader, schema, deletions);
    }

    /** Trino finds a column in a file by its number, but then reads it by its name in lower case. */
    @Fault(
            is = "Of two columns of a Parquet file whose names differ only in case, one shows the other's values",
            cure = "Such a file is refused",
            test = "`OtherEnginesTest`")
    @Mend("plugin/iceberg/IcebergPageSourceProvider.createParquetIdToFieldMapping")
    public static Object fieldsOfFile(MethodHandle original, MessageType file) throws Throwable {
        checkNamesDiffer(file);
        return DefaultMends.requireNeeded((Map<?, ?>) original.invoke(file));
    }

    private static void checkNamesDiffer(GroupType group) {
        Set<String> names = new HashSet<>();
        for (var field : group.getFields()) {
            if (!names.add(field.getName())) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "A Parquet file has two columns or fields named " + field.getName()
                                + " that differ only in case; have the program that renamed or dropped one rewrite the table");
            }
            if (!field.isPrimitive()) {
                checkNamesDiffer(field.asGroupType());
            }
        }
    }

    private static boolean isFloating(Type type) {
        return type == REAL || type == DOUBLE;
    }
}
