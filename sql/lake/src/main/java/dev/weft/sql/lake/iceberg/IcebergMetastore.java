package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.FolderMetastore;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.Location;
import io.trino.metastore.Table;
import io.trino.plugin.iceberg.IcebergErrorCode;
import io.trino.spi.TrinoException;
import java.util.Optional;

/**
 * Finds the current version of each Iceberg table in a folder. A table whose versions are named {@code v1.metadata.json}
 * and so on is its own catalog, as in Iceberg's Hadoop layout. Any other belongs to a catalog service, and is only read.
 */
final class IcebergMetastore extends FolderMetastore {
    IcebergMetastore(LakeFolder folder) {
        super(folder);
    }

    @Override
    protected Optional<Table> describe(Location location, Table.Builder table) {
        return Optional.ofNullable(new TableFolder(folder, location).versions().lastEntry())
                .map(latest -> {
                    if (latest.getValue().size() > 1) {
                        throw new TrinoException(
                                IcebergErrorCode.ICEBERG_INVALID_METADATA,
                                "Only its catalog service knows which of the latest versions in " + location
                                        + " was committed; attach that service instead");
                    }
                    return table.setParameter("table_type", "ICEBERG")
                            .setParameter(
                                    "metadata_location",
                                    latest.getValue().getFirst().toString())
                            .build();
                });
    }

    @Override
    protected boolean holdsTable(Location location) {
        return new TableFolder(folder, location).holdsTable();
    }
}
