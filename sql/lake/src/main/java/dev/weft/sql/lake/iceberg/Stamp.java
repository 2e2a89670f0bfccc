package dev.weft.sql.lake.iceberg;

import dev.weft.sql.tables.attached.TablePointers;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * Says in a version who committed it, so that a cluster whose pointer is behind can tell its own later commits from another program's.
 * Such a program copies the stamp into its next version, where the number does not fit.
 *
 * @param family as {@link TablePointers#family} gives it
 */
record Stamp(String family, int version, String commit) {
    private static final String PROPERTY = "weft.commit";
    private static final Pattern FORM = Pattern.compile("(.+)/(\\d{1,9})/([-0-9a-f]{36})");

    static Optional<Stamp> on(TableMetadata table) {
        return Optional.of(FORM.matcher(table.property(PROPERTY, "")))
                .filter(Matcher::matches)
                .map(parts -> new Stamp(parts.group(1), Integer.parseInt(parts.group(2)), parts.group(3)));
    }

    TableMetadata putOn(TableMetadata table) {
        // Deleting old versions with each commit would save their space. It must stay off, because a slow writer in a
        // restored copy of the cluster could create one of them again. remove_orphan_files deletes them once they are
        // old. See journal/iceberg-pointers.md.
        boolean deletes = table.propertyAsBoolean(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, false);
        return TableMetadata.buildFrom(table)
                .setProperties(Map.of(PROPERTY, family + "/" + version + "/" + commit))
                .setProperties(
                        deletes ? Map.of(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "false") : Map.of())
                .build();
    }
}
