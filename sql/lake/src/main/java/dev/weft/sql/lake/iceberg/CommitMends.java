package dev.weft.sql.lake.iceberg;

import com.google.common.collect.Sets;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirementParser;
import org.apache.iceberg.util.PropertyUtil;

/** Ties a commit to the version that it was decided on, and its result to its own snapshot. The engine's agent finds this class by its name. */
public final class CommitMends {
    /** Holds the snapshot that a deletion of whole files has last made. */
    private static final ScopedValue<AtomicReference<Snapshot>> MADE = ScopedValue.newInstance();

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

    @Fault(
            is =
                    "A `DELETE` of whole files reports the count of the table's latest snapshot, which may be another statement's",
            cure = "It reports that of its own",
            test = "`ServedTablesTest`")
    @Mend("plugin/iceberg/IcebergMetadata.executeDelete")
    public static OptionalLong delete(MethodHandle original, Object metadata, Object session, Object table)
            throws Throwable {
        var made = new AtomicReference<Snapshot>();
        ScopedValue.where(MADE, made).call(() -> original.invoke(metadata, session, table));
        Map<String, String> summary = Objects.requireNonNull(made.get()).summary();
        long inFiles = PropertyUtil.propertyAsLong(summary, SnapshotSummary.DELETED_RECORDS_PROP, 0);
        return OptionalLong.of(
                inFiles == 0
                        ? 0
                        : inFiles - PropertyUtil.propertyAsLong(summary, SnapshotSummary.REMOVED_POS_DELETES_PROP, 0));
    }

    @Fault.SameAs("CommitMends.delete")
    @Mend("/org/apache/iceberg/SnapshotProducer.apply")
    public static Snapshot makeSnapshot(MethodHandle original, Object change) throws Throwable {
        var snapshot = (Snapshot) original.invoke(change);
        if (MADE.isBound()) {
            MADE.get().set(snapshot);
        }
        return snapshot;
    }
}
