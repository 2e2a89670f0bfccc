package dev.weft.sql.lake.iceberg;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.MoreExecutors;
import dev.weft.sql.spi.Overlay;
import io.airlift.log.Logger;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.plugin.iceberg.fileio.ForwardingFileIo;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;

/** Comes between Iceberg and the files that it would delete. */
final class Deletions {
    private Deletions() {}

    /** The property {@code gc.enabled = false} says that others, such as a branch or another catalog, name the table's files too. */
    static boolean areAllowedBy(TableMetadata table) {
        return table.propertyAsBoolean(TableProperties.GC_ENABLED, TableProperties.GC_ENABLED_DEFAULT);
    }

    static void checkAreAllowedBy(TableMetadata table) {
        if (!areAllowedBy(table)) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The table has the property gc.enabled = false, so others may need its files, and Weft deletes none");
        }
    }

    /** Asks Iceberg which files it would delete with a table. Those that a damaged table cannot name are left out. */
    static Set<Location> filesNamedBy(TableMetadata table, TrinoFileSystem all) {
        Set<Location> files = ConcurrentHashMap.newKeySet();
        try {
            CatalogUtil.dropTableData(io(divert(all, _ -> {}, files::addAll)), table);
        } catch (RuntimeException e) {
            Logger.get(Deletions.class).warn("Cannot tell all the files that a table names: %s", e.getMessage());
        }
        return files;
    }

    /** A file system that announces each file before it writes it, and hands on the files that it is told to delete. */
    static TrinoFileSystem divert(TrinoFileSystem all, Consumer<Location> writing, Consumer<List<Location>> deletion) {
        return Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> {
            if (method.getName().startsWith("deleteFile")) {
                deletion.accept(filesToDelete(arguments));
                return null;
            }
            if (method.getName().equals("newOutputFile")) {
                writing.accept((Location) arguments[0]);
            }
            return Overlay.call(all, method, arguments);
        });
    }

    /** @param arguments those of a file system's {@code deleteFile} or {@code deleteFiles} */
    static List<Location> filesToDelete(Object[] arguments) {
        Stream<?> files = arguments[0] instanceof Collection<?> several ? several.stream() : Stream.of(arguments);
        return files.map(Location.class::cast).toList();
    }

    static FileIO io(TrinoFileSystem files) {
        return new ForwardingFileIo(files, Map.of(), true, MoreExecutors.newDirectExecutorService());
    }
}
