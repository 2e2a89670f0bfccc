package dev.weft.sql.lake.iceberg;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.spi.Overlay;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.plugin.iceberg.catalog.AbstractIcebergTableOperations;
import io.trino.plugin.iceberg.procedure.IcebergOptimizeHandle;
import io.trino.plugin.iceberg.procedure.IcebergTableExecuteHandle;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.LocationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Puts a table's {@link FileMark} on every file that is written for it, and shows a search for orphans no others. Iceberg's names
 * do not say whose a file is, so that search would delete any that the table does not name. The engine's agent finds this class by its name.
 */
public final class NamingMends {
    /** The mark travels to the workers among the table's properties, but is never stored there. */
    private static final String MARK = "weft.file-mark";

    private NamingMends() {}

    @Fault.SameAs("NamingMends.removeOrphans")
    @Mend("plugin/iceberg/IcebergMetadata.newWritableTableHandle")
    public static Object beginWrite(MethodHandle original, Object metadata, Object name, Table table) throws Throwable {
        Table marked = Reflection.newProxy(
                Table.class,
                (_, method, arguments) -> method.getName().equals("properties")
                        ? withMark(table.properties(), table)
                        : Overlay.call(table, method, arguments));
        return original.invoke(metadata, name, marked);
    }

    @Fault.SameAs("NamingMends.removeOrphans")
    @Mend("plugin/iceberg/IcebergMetadata.getTableHandleForOptimize")
    public static Object beginOptimize(MethodHandle original, Object metadata, Object scan, Table table, Object options)
            throws Throwable {
        return ((Optional<?>) original.invoke(metadata, scan, table, options))
                .map(IcebergTableExecuteHandle.class::cast)
                .map(execution -> {
                    var plan = (IcebergOptimizeHandle) execution.procedureHandle();
                    return new IcebergTableExecuteHandle(
                            execution.schemaTableName(),
                            execution.procedureId(),
                            new IcebergOptimizeHandle(
                                    plan.snapshotId(),
                                    plan.schemaAsJson(),
                                    plan.partitionSpecAsJson(),
                                    plan.partitionColumns(),
                                    plan.sortFields(),
                                    plan.sortOrderId(),
                                    plan.fileFormat(),
                                    withMark(plan.tableStorageProperties(), table),
                                    plan.maxScannedFileSize()),
                            execution.tableLocation());
                });
    }

    @Fault.SameAs("NamingMends.removeOrphans")
    @Mend("plugin/iceberg/IcebergUtil.getLocationProvider")
    public static LocationProvider placesOfData(
            MethodHandle original, Object table, String location, Map<String, String> properties) throws Throwable {
        var places = (LocationProvider) original.invoke(table, location, properties);
        String mark = properties.get(MARK);
        return mark == null ? places : marking(places, location, new FileMark(mark));
    }

    @Fault.SameAs("NamingMends.removeOrphans")
    @Mend("plugin/iceberg/delete/DefaultDeletionVectorWriter.writeDeletionVectorsPuffin")
    public static Object writeDeletionVectors(
            MethodHandle original,
            Object session,
            Table table,
            LocationProvider places,
            Object files,
            Object vectors,
            Object engine)
            throws Throwable {
        return original.invoke(
                session,
                table,
                marking(places, table.location(), FileMark.of(versionOf(table))),
                files,
                vectors,
                engine);
    }

    /** Only a transaction knows the table that it is about to create. */
    @Fault.SameAs("NamingMends.removeOrphans")
    @Mend("/org/apache/iceberg/BaseTransaction$TransactionTableOperations.metadataFileLocation")
    public static String placeInTransaction(MethodHandle original, Object table, String name) throws Throwable {
        return (String) original.invoke(table, marked(name, ((TableOperations) table).current()));
    }

    @Fault.SameAs("NamingMends.removeOrphans")
    @Mend("/org/apache/iceberg/rest/RESTTableOperations.metadataFileLocation")
    public static String placeThroughRest(MethodHandle original, TableMetadata table, String name) throws Throwable {
        return (String) original.invoke(table, marked(name, table));
    }

    @Fault.SameAs("NamingMends.removeOrphans")
    @Mend("plugin/iceberg/catalog/AbstractIcebergTableOperations.metadataFileLocation")
    public static String placeOfMetadata(MethodHandle original, AbstractIcebergTableOperations table, String name)
            throws Throwable {
        return (String) original.invoke(table, marked(name, table.current()));
    }

    @Fault(
            is = "A search for orphans deletes every file in the folder that the table does not name, whoever wrote it",
            cure = "Each file that is written has a mark of its table in its name, and the search sees no others",
            test = "`OtherPeoplesFilesTest`")
    @Mend("plugin/iceberg/procedure/RemoveOrphanFiles.removeOrphanFiles")
    public static Object removeOrphans(
            MethodHandle original,
            Table table,
            TrinoFileSystem files,
            Object scanning,
            Object deleting,
            Object name,
            Object expiration)
            throws Throwable {
        Deletions.checkAreAllowedBy(versionOf(table));
        TrinoFileSystem own = Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> {
            if (!method.getName().equals("listFiles")) {
                return Overlay.call(files, method, arguments);
            }
            FolderListing folder = FolderListing.of(files, (Location) arguments[0]);
            if (!(((HasTableOperations) table).operations() instanceof FolderTableOperations)) {
                folder.checkIsUpToDate(versionOf(table));
            }
            return LakeFolder.iterate(folder.possibleOrphansOf(versionOf(table)));
        });
        return original.invoke(table, own, scanning, deleting, name, expiration);
    }

    private static String marked(String name, @Nullable TableMetadata table) {
        return table == null ? name : FileMark.of(table).on(name);
    }

    private static LocationProvider marking(LocationProvider places, String table, FileMark mark) {
        String home = table.replaceFirst("/*$", "/");
        return Reflection.newProxy(LocationProvider.class, (_, method, arguments) -> {
            Object result = Overlay.call(places, method, arguments);
            if (!method.getName().equals("newDataLocation")) {
                return result;
            }
            var file = (String) result;
            String folder = file.substring(0, file.lastIndexOf('/'));
            FileMark ofFolder = folder.startsWith(home) ? mark.in(folder.substring(home.length())) : mark;
            return folder + "/" + ofFolder.on(file.substring(folder.length() + 1));
        });
    }

    private static Map<String, String> withMark(Map<String, String> properties, Table table) {
        return ImmutableMap.<String, String>builder()
                .putAll(properties)
                .put(MARK, FileMark.of(versionOf(table)).text())
                .buildKeepingLast();
    }

    private static TableMetadata versionOf(Table table) {
        return ((HasTableOperations) table).operations().current();
    }
}
