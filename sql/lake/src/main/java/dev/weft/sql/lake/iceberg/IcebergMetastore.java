package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.FolderMetastore;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.Location;
import io.trino.metastore.PrincipalPrivileges;
import io.trino.metastore.Table;
import io.trino.plugin.iceberg.IcebergErrorCode;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the current version of each Iceberg table in a folder. A table whose versions are named {@code v1.metadata.json}
 * and so on is its own catalog, as in Iceberg's Hadoop layout. Any other belongs to a catalog service, and is only read.
 */
final class IcebergMetastore extends FolderMetastore {
    private static final Pattern VERSION =
            Pattern.compile("(?:v(\\d{1,9})|(\\d{1,9})-[-0-9a-fA-F]+)(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?");

    IcebergMetastore(LakeFolder folder) {
        super(folder);
    }

    @Override
    protected Optional<Table> describe(Location location, Table.Builder table) {
        return Optional.ofNullable(versions(location).lastEntry()).map(latest -> {
            if (latest.getValue().size() > 1) {
                throw new TrinoException(
                        IcebergErrorCode.ICEBERG_INVALID_METADATA,
                        "Only its catalog service knows which of the latest versions in " + location
                                + " was committed; attach that service instead");
            }
            return table.setParameter("table_type", "ICEBERG")
                    .setParameter(
                            "metadata_location", latest.getValue().getFirst().toString())
                    .build();
        });
    }

    @Override
    protected boolean holdsTable(Location location) {
        return folder.anyFile(
                location.appendPath("metadata"),
                (name, _) -> VERSION.matcher(name).matches());
    }

    /** Publishing the table's first version has already created it. A view would have nowhere to be kept. */
    @Override
    public void createTable(Table table, PrincipalPrivileges privileges) {
        if (table.getViewOriginalText().isPresent()) {
            throw unsupported();
        }
    }

    /** The oldest version goes first, so that the table is never seen at an earlier one. The connector deletes the rest. */
    @Override
    public void dropTable(String schema, String name, boolean deleteData) {
        List<Location> files = writableVersions(name);
        folder.reach(() -> {
            for (Location file : files) {
                folder.files().deleteFile(file);
            }
            return null;
        });
    }

    /** A table's versions from the oldest on. It throws if the table belongs to a catalog service. */
    List<Location> writableVersions(String name) {
        List<Location> files = versions(folder.locate(name)).values().stream()
                .flatMap(List::stream)
                .toList();
        files.forEach(IcebergMetastore::checkIsWritable);
        return files;
    }

    static void checkIsWritable(Location version) {
        if (!version.fileName().startsWith("v")) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "This table belongs to an Iceberg catalog service, which would not see the change; attach that service instead");
        }
    }

    private NavigableMap<Integer, List<Location>> versions(Location table) {
        NavigableMap<Integer, List<Location>> versions = new TreeMap<>();
        Location metadata = table.appendPath("metadata");
        folder.walk(metadata, (name, _) -> {
            Matcher version = VERSION.matcher(name);
            if (version.matches()) {
                int number = Integer.parseInt(Objects.requireNonNullElse(version.group(1), version.group(2)));
                versions.computeIfAbsent(number, _ -> new ArrayList<>()).add(metadata.appendPath(name));
            }
        });
        return versions;
    }
}
