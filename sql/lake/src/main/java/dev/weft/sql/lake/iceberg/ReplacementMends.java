package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.spi.Overlay;
import io.trino.plugin.iceberg.IcebergUtil;
import io.trino.plugin.iceberg.catalog.AbstractIcebergTableOperations;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableNotFoundException;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;

/**
 * Makes a replacement through a catalog service fail if another write has overtaken it, as it does in a folder. It may have read the
 * table, and would then undo that write. The engine's agent finds this class by its name.
 */
public final class ReplacementMends {
    private ReplacementMends() {}

    /** Iceberg asks a REST catalog to replace whatever rows the table has by then. */
    @Fault(
            is = "A replacement through a REST catalog or Glue undoes a write that has overtaken it",
            cure = "It fails",
            test = "`OtherPeoplesFilesTest`")
    @Mend("/org/apache/iceberg/UpdateRequirements.forReplaceTable")
    public static Object conditions(MethodHandle original, TableMetadata base, List<MetadataUpdate> changes) {
        return UpdateRequirements.forUpdateTable(base, changes);
    }

    /** Those conditions are about a version that is loaded only here, while the statement reads the one that the catalog has kept. */
    @Fault.SameAs("ReplacementMends.conditions")
    @Mend("plugin/iceberg/catalog/rest/TrinoRestCatalog.newCreateOrReplaceTableTransaction")
    public static Object beginThroughRest(
            MethodHandle original,
            Object catalog,
            ConnectorSession session,
            SchemaTableName name,
            Object schema,
            Object spec,
            Object order,
            Object location,
            Object properties)
            throws Throwable {
        Optional<TableMetadata> read = keptVersion((TrinoCatalog) catalog, session, name);
        var replacement =
                (BaseTransaction) original.invoke(catalog, session, name, schema, spec, order, location, properties);
        if (read.isPresent()
                && !hasSameRows(read.get(), replacement.underlyingOps().current())) {
            throw overtaken();
        }
        return replacement;
    }

    private static Optional<TableMetadata> keptVersion(
            TrinoCatalog catalog, ConnectorSession session, SchemaTableName name) {
        try {
            return Optional.of(catalog.loadTable(session, name).operations().current());
        } catch (TableNotFoundException _) {
            return Optional.empty();
        }
    }

    /** @param now is null if the table has been dropped */
    private static boolean hasSameRows(TableMetadata read, TableMetadata now) {
        return now != null
                && Objects.equals(read.uuid(), now.uuid())
                && read.currentSchemaId() == now.currentSchemaId()
                && Objects.equals(read.ref(SnapshotRef.MAIN_BRANCH), now.ref(SnapshotRef.MAIN_BRANCH));
    }

    /**
     * Trino makes an update of Glue depend on the entry that it has last looked up. A replacement, which is the only such commit that is
     * given a location, has looked up none.
     */
    @Fault.SameAs("ReplacementMends.conditions")
    @Mend("plugin/iceberg/catalog/glue/GlueIcebergTableOperations.commitToExistingTable")
    public static void commitToGlue(MethodHandle original, Object table, TableMetadata base, TableMetadata next)
            throws Throwable {
        var location = (Optional<?>) PrivateFields.read(table, AbstractIcebergTableOperations.class, "location");
        if (base != null && location.isPresent()) {
            Method lookUp =
                    AbstractIcebergTableOperations.class.getDeclaredMethod("getRefreshedLocation", boolean.class);
            lookUp.setAccessible(true);
            var current = (String) Overlay.call(table, lookUp, new Object[] {true});
            if (!IcebergUtil.fixBrokenMetadataLocation(current).equals(base.metadataFileLocation())) {
                throw overtaken();
            }
        }
        original.invoke(table, base, next);
    }

    private static TrinoException overtaken() {
        return new TrinoException(
                StandardErrorCode.TRANSACTION_CONFLICT,
                "Another writer changed the table while it was being replaced. Nothing was changed");
    }
}
