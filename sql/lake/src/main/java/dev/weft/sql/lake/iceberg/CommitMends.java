package dev.weft.sql.lake.iceberg;

import com.google.common.collect.Sets;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirementParser;
import org.apache.iceberg.metrics.MetricsReporter;

/** Ties a commit to the version that it was decided on. The engine's agent finds this class by its name. */
public final class CommitMends {
    private CommitMends() {}

    /** Every other catalog refuses a commit unless the whole table is as it was. A REST catalog checks only what it is told to. */
    @Fault(
            is =
                    "A commit to a REST catalog has conditions only on what it changes. So an expiry undoes a rollback, and a column goes by which rows have just been deleted",
            cure = "It also has them on what it relied on",
            test = "`ServedTablesTest`")
    @Mend("/org/apache/iceberg/UpdateRequirements.forUpdateTable")
    public static Object conditions(MethodHandle original, TableMetadata base, List<MetadataUpdate> changes)
            throws Throwable {
        List<UpdateRequirement> all = new ArrayList<>();
        ((List<?>) original.invoke(base, changes)).forEach(condition -> all.add((UpdateRequirement) condition));
        all.add(new UpdateRequirement.AssertCurrentSchemaID(base.currentSchemaId()));
        if (changes.stream().anyMatch(change -> takesAway(change, base))) {
            all.add(new UpdateRequirement.AssertDefaultSpecID(base.defaultSpecId()));
            all.add(new UpdateRequirement.AssertDefaultSortOrderID(base.defaultSortOrderId()));
            for (String name : Sets.union(base.refs().keySet(), Set.of(SnapshotRef.MAIN_BRANCH))) {
                SnapshotRef reference = base.ref(name);
                all.add(new UpdateRequirement.AssertRefSnapshotID(
                        name, reference == null ? null : reference.snapshotId()));
            }
        }
        Map<String, UpdateRequirement> distinct = new LinkedHashMap<>();
        all.forEach(condition -> distinct.putIfAbsent(UpdateRequirementParser.toJson(condition), condition));
        return List.copyOf(distinct.values());
    }

    /** Whether a change removes something because nothing in the table needs it. */
    private static boolean takesAway(MetadataUpdate change, TableMetadata base) {
        return switch (change) {
            case MetadataUpdate.RemoveSnapshots _,
                    MetadataUpdate.RemoveSnapshotRef _,
                    MetadataUpdate.RemoveSchemas _,
                    MetadataUpdate.RemovePartitionSpecs _ -> true;
            case MetadataUpdate.AddSchema added -> lacksFields(added.schema(), base);
            // A schema that the table has had before is not added again.
            case MetadataUpdate.SetCurrentSchema chosen ->
                base.schemasById().get(chosen.schemaId()) instanceof Schema earlier && lacksFields(earlier, base);
            default -> false;
        };
    }

    private static boolean lacksFields(Schema next, TableMetadata base) {
        return !next.idToName().keySet().containsAll(base.schema().idToName().keySet());
    }

    /** What has been committed since the analysis then overtakes the write like any later change, in {@link SchemaMends#catchUp}. */
    @Fault(
            is =
                    "A write is planned on one version of its table, and begun on the latest. After an `ALTER` in between, it stores values in other columns",
            cure = "It begins on the version that it was planned on",
            test = "`OvertakenPlansTest`")
    @Mend("/org/apache/iceberg/BaseTable.newTransaction")
    public static Object begin(MethodHandle original, BaseTable table) throws ReflectiveOperationException {
        Class<?> kinds = Class.forName(BaseTransaction.class.getName() + "$TransactionType");
        Constructor<BaseTransaction> transaction = BaseTransaction.class.getDeclaredConstructor(
                String.class, TableOperations.class, kinds, TableMetadata.class, MetricsReporter.class);
        transaction.setAccessible(true);
        return transaction.newInstance(
                table.name(),
                table.operations(),
                PrivateFields.read(kinds, kinds, "SIMPLE"),
                table.operations().current(),
                table.reporter());
    }
}
