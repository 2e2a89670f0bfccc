package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.plugin.iceberg.IcebergParquetColumnIOConverter.FieldContext;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.type.RowType;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.util.PropertyUtil;

/** Keeps the files of an Iceberg table from being read by a schema that they do not fit. The engine's agent finds this class by its name. */
public final class SchemaMends {
    private static final ScopedValue<IcebergTableHandle> SCANNED = ScopedValue.newInstance();

    private SchemaMends() {}

    /**
     * Trino keeps a column that has ever partitioned the table, but lets the row that holds such a field go. It also lets
     * a row lose all the fields that a file has, which {@link #parquetField} must then refuse.
     */
    @Fault(
            is = "A row can be dropped although a field of it has partitioned the table, which is then unreadable",
            cure = "That is refused",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/TableMetadata.updateSchema")
    public static Object changeSchema(MethodHandle original, TableMetadata table, Schema next) throws Throwable {
        Optional<String> lost = lostSources(table.specs(), table.schema(), next).findFirst();
        if (lost.isPresent()) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The field " + lost.get() + " must stay, because the table is or was partitioned by it");
        }
        for (Schema earlier : table.schemas()) {
            for (int row : TypeUtil.indexById(earlier.asStruct()).keySet()) {
                if (hasLostAllFields(row, earlier, next) && !hasLostAllFields(row, earlier, table.schema())) {
                    throw new TrinoException(
                            StandardErrorCode.NOT_SUPPORTED,
                            "The row " + next.findColumnName(row)
                                    + " must keep one of the fields that older files have; copy it to a new column instead");
                }
            }
        }
        return original.invoke(table, next);
    }

    /** Trino lets a column go by whose values another program has deleted rows, and those files cannot be read without it. */
    @Fault(
            is = "The key of equality deletes that are in use can be dropped, and the table is then unreadable",
            cure = "That is refused",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/SchemaUpdate.commit")
    public static void commitSchema(MethodHandle original, Object change) throws Throwable {
        var table = (TableOperations) PrivateFields.read(change, change.getClass(), "ops");
        TableMetadata now = table.current();
        Set<Integer> dropped =
                new HashSet<>(TypeUtil.indexById(now.schema().asStruct()).keySet());
        dropped.removeAll(
                TypeUtil.indexById(((UpdateSchema) change).apply().asStruct()).keySet());
        if (!dropped.isEmpty()
                && now.currentSnapshot() != null
                && !Collections.disjoint(dropped, keysOfDeletions(now, table.io()))) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Rows have been deleted by the values of that column; optimize the table first");
        }
        original.invoke(change);
    }

    /** The numbers of the fields by whose values the current snapshot deletes rows. */
    private static Set<Integer> keysOfDeletions(TableMetadata table, FileIO io) throws IOException {
        Set<Integer> keys = new HashSet<>();
        for (ManifestFile manifest : table.currentSnapshot().deleteManifests(io)) {
            try (var deletions = ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
                for (DeleteFile deletion : deletions) {
                    keys.addAll(Objects.requireNonNullElse(deletion.equalityFieldIds(), List.of()));
                }
            }
        }
        return keys;
    }

    private static boolean hasLostAllFields(int row, Schema earlier, Schema later) {
        return earlier.findType(row) instanceof StructType before
                && later.findType(row) instanceof StructType after
                && before.fields().stream().allMatch(field -> after.field(field.fieldId()) == null);
    }

    /** Parquet records in a row's fields whether the row is there. Trino reads NULL if it knows none of those in the file. */
    @Fault(
            is = "A row is NULL once all the fields that its Parquet file has are dropped",
            cure = "Such a drop is refused, and so is such a file",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergParquetColumnIOConverter.constructField")
    public static Object parquetField(MethodHandle original, FieldContext wanted, Object stored) throws Throwable {
        var field = (Optional<?>) original.invoke(wanted, stored);
        if (field.isEmpty() && stored != null && wanted.type() instanceof RowType) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A Parquet file has only dropped fields of the row "
                            + wanted.columnIdentity().getName()
                            + ", which cannot be read; have the program that dropped them rewrite the table");
        }
        return field;
    }

    /**
     * A replacement keeps the earlier partitionings, and a column's number if its name stays. Its metadata cannot be read
     * if one of them does not apply to that column's new type.
     */
    @Fault(
            is =
                    "A replacement gives a column a type to which an earlier partitioning does not apply, and the table can never be loaded again. One in an earlier format is reported as in doubt",
            cure = "Both are refused",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/TableMetadata.buildReplacement")
    public static Object replace(
            MethodHandle original,
            TableMetadata table,
            Schema next,
            Object spec,
            Object order,
            String location,
            Map<String, String> properties)
            throws Throwable {
        checkKeepsFormat(table, properties);
        for (PartitionSpec earlier : table.specs()) {
            for (PartitionField field : earlier.fields()) {
                String source = table.schema().findColumnName(field.sourceId());
                if (source != null && !applies(field, next.findType(source))) {
                    throw new TrinoException(
                            StandardErrorCode.NOT_SUPPORTED,
                            "The column " + source
                                    + " cannot have that type, because the table is or was partitioned by it; give it another name, or make a new table");
                }
            }
        }
        return original.invoke(table, next, spec, order, location, properties);
    }

    /** Except with a REST catalog, a replacement takes this step first. */
    @Fault.SameAs("SchemaMends.replace")
    @Mend("/org/apache/iceberg/TableMetadata.replaceProperties")
    public static Object replaceProperties(MethodHandle original, TableMetadata table, Map<String, String> properties)
            throws Throwable {
        checkKeepsFormat(table, properties);
        return original.invoke(table, properties);
    }

    /** Iceberg's own refusal would be taken for a failure in the midst of a commit. */
    private static void checkKeepsFormat(TableMetadata table, Map<String, String> properties) {
        int format = table.formatVersion();
        if (properties != null
                && PropertyUtil.propertyAsInt(properties, TableProperties.FORMAT_VERSION, format) < format) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A table cannot go back to an earlier format; give it format_version = " + format);
        }
    }

    /** @param source is null if there is no such column, which does no harm */
    private static boolean applies(PartitionField field, Type source) {
        // The field's own transform may be tied to its former type.
        return source == null
                || source.isPrimitiveType()
                        && Transforms.fromString(field.transform().toString()).canTransform(source);
    }

    /** A write that another has overtaken is applied to the newer table, which may be a replacement with other columns. */
    @Fault(
            is = "An overtaken write, or a rollback, puts files into a replacement whose columns have other types",
            cure = "It fails unless the files fit",
            test = "`OtherPeoplesFilesTest`")
    @Mend("/org/apache/iceberg/BaseTransaction.applyUpdates")
    public static void catchUp(MethodHandle original, BaseTransaction write, TableOperations table) throws Throwable {
        TableMetadata before = write.startMetadata();
        try {
            OvertakenWrites.prepare(
                    OvertakenWrites.Basis.of(before), write::startMetadata, () -> original.invoke(write, table));
        } finally {
            // The newer table is known only now, and a misfit explains any other failure.
            checkFits(
                    before.schema(),
                    List.of(before.spec()),
                    write.startMetadata().schema(),
                    "The table was replaced or altered while the statement ran");
        }
    }

    /** A rollback brings back a snapshot's files, but not its schema. */
    @Fault.SameAs("SchemaMends.catchUp")
    @Mend("/org/apache/iceberg/BaseTransaction$TransactionTableOperations.commit")
    public static void takeStep(MethodHandle original, Object steps, TableMetadata before, TableMetadata after)
            throws Throwable {
        Snapshot snapshot = after.currentSnapshot();
        boolean isRollback = before != null
                && snapshot != null
                && before.snapshot(snapshot.snapshotId()) != null
                && !snapshot.equals(before.currentSnapshot());
        if (isRollback && after.schemasById().get(snapshot.schemaId()) instanceof Schema written) {
            List<PartitionSpec> specs = snapshot.allManifests(((TableOperations) steps).io()).stream()
                    .map(manifest -> after.spec(manifest.partitionSpecId()))
                    .toList();
            checkFits(written, specs, after.schema(), "The table has been replaced or altered since that snapshot");
        }
        if (isRollback
                && keysOfDeletions(after, ((TableOperations) steps).io()).stream()
                        .anyMatch(key -> after.schema().findField(key) == null)) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "That snapshot deletes rows by a column that has since been dropped; read it with FOR VERSION AS OF instead");
        }
        original.invoke(steps, before, after);
    }

    private static void checkFits(Schema written, List<PartitionSpec> specs, Schema now, String reason) {
        if (written.sameSchema(now)) {
            return;
        }
        Stream<String> retyped = TypeUtil.indexById(written.asStruct()).values().stream()
                .filter(field -> now.findType(field.fieldId()) instanceof Type type
                        && (!canBecome(field.type(), type) || hasLostAllFields(field.fieldId(), written, now)))
                .map(field -> written.findColumnName(field.fieldId()));
        Stream<String> unfilled = now.columns().stream()
                .filter(column -> column.isRequired()
                        && !(written.findField(column.fieldId()) instanceof NestedField old
                                ? old.isRequired()
                                : column.initialDefault() != null))
                .map(NestedField::name);
        Optional<String> misfit = Stream.of(retyped, unfilled, lostSources(specs, written, now))
                .flatMap(names -> names)
                .findFirst();
        if (misfit.isPresent()) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    reason + ", and the column " + misfit.get() + " no longer fits. Nothing was changed");
        }
    }

    private static boolean canBecome(Type written, Type now) {
        return now.isPrimitiveType()
                ? TypeUtil.isPromotionAllowed(written, now.asPrimitiveType())
                : written.typeId() == now.typeId();
    }

    /** The names of the fields by which files are partitioned, and which the later schema lacks. */
    private static Stream<String> lostSources(Collection<PartitionSpec> specs, Schema earlier, Schema later) {
        return specs.stream()
                .flatMap(spec -> spec.fields().stream())
                .map(PartitionField::sourceId)
                .filter(source -> earlier.findField(source) != null && later.findField(source) == null)
                .map(earlier::findColumnName);
    }

    /** Trino skips the files of an old version by that version's names and types, but looks them up in the present schema. */
    @Fault(
            is = "The files of an old version are skipped by the present columns",
            cure = "They are given a table with that version's schema",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergSplitManager.getSplits")
    public static Object splits(
            MethodHandle original,
            Object manager,
            Object transaction,
            Object session,
            ConnectorTableHandle handle,
            Object filtered,
            Object constraint)
            throws Throwable {
        return ScopedValue.where(SCANNED, (IcebergTableHandle) handle)
                .call(() -> original.invoke(manager, transaction, session, handle, filtered, constraint));
    }

    /** This is how {@link #splits} comes by its table. */
    @Fault.SameAs("SchemaMends.splits")
    @Mend("plugin/iceberg/IcebergMetadata.getIcebergTable")
    public static Table table(MethodHandle original, Object metadata, Object session, Object name) throws Throwable {
        var table = (Table) original.invoke(metadata, session, name);
        return SCANNED.isBound() ? asSeenBy(SCANNED.get(), table) : table;
    }

    /** The estimates have the same fault as {@link #splits}. */
    @Fault.SameAs("SchemaMends.splits")
    @Mend("plugin/iceberg/TableStatisticsReader.getTableStatistics")
    public static Object estimates(
            MethodHandle original, Object reader, IcebergTableHandle handle, Object columns, Table table)
            throws Throwable {
        return original.invoke(reader, handle, columns, asSeenBy(handle, table));
    }

    private static Table asSeenBy(IcebergTableHandle handle, Table table) {
        Schema schema = SchemaParser.fromJson(handle.getTableSchemaJson());
        if (schema.sameSchema(table.schema())) {
            return table;
        }
        Map<Integer, PartitionSpec> specs = new HashMap<>();
        for (PartitionSpec spec : table.specs().values()) {
            try {
                specs.put(spec.specId(), spec.toUnbound().bind(schema, true));
            } catch (IllegalArgumentException | ValidationException _) {
                // Its names or types are those of another schema, so this version has no file of it.
            }
        }
        return new BaseTable(((BaseTable) table).operations(), table.name()) {
            @Override
            public Schema schema() {
                return schema;
            }

            @Override
            public Map<Integer, PartitionSpec> specs() {
                return specs;
            }
        };
    }
}
