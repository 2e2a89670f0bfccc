package dev.weft.sql.lake.folder;

import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.Overlay;
import io.trino.spi.connector.ConnectorMetadata;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Lets through only the changes that are known to be safe in a folder. Trino's connectors expect a metastore that can do everything,
 * so they often write or delete files before they ask it, and a refusal from there would come too late.
 */
public final class SafeOperations {
    /** The calls that only describe something, or that help to plan a statement. */
    private static final Pattern READING = Pattern.compile("(get|list|stream|is|apply|supports)[A-Z].*|.*Exists"
            + "|beginQuery|cleanupQuery|validateScan|redirectTable|resolveIndex|allowSplittingReadIntoMultipleSubQueries"
            + "|toString|hashCode|equals");

    private SafeOperations() {}

    /** @param changes the names of the methods that may change something */
    public static ConnectorMetadata only(Set<String> changes, ConnectorMetadata metadata) {
        return Reflection.newProxy(ConnectorMetadata.class, (_, method, arguments) -> {
            if (!changes.contains(method.getName())
                    && !READING.matcher(method.getName()).matches()) {
                throw FolderMetastore.unsupported();
            }
            return Overlay.call(metadata, method, arguments);
        });
    }
}
