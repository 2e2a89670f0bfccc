package dev.weft.sql.lake.iceberg;

import com.google.common.collect.Maps;
import dev.weft.sql.lake.folder.FolderMetastore;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.filesystem.Location;
import io.trino.metastore.Table;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableNotFoundException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Finds each Iceberg table in a folder, and the version at which it is read. */
final class IcebergMetastore extends FolderMetastore {
    /** A catalog's property of this prefix and a table's name holds the table at the version whose file it names. */
    static final String NAMED_VERSION = "version.";

    /** The parameter of a table's description that says why it cannot be read. It can still be dropped. */
    static final String LOSS = "loss";

    private final TablePointers pointers;
    private final Map<String, String> namedVersions;

    IcebergMetastore(LakeFolder folder, TablePointers pointers, Map<String, String> properties) {
        super(folder);
        this.pointers = pointers;
        namedVersions = Map.copyOf(Maps.filterKeys(properties, name -> name.startsWith(NAMED_VERSION)));
    }

    /** It also looks for the named versions, so that attaching fails if one is misspelt. */
    @Override
    public List<String> getAllDatabases() {
        namedVersions.keySet().forEach(this::checkNamesVersion);
        return super.getAllDatabases();
    }

    private void checkNamesVersion(String property) {
        var home = new TableFolder(folder, folder.locate(property.substring(NAMED_VERSION.length())));
        if (VersionFile.in(home).stream()
                .noneMatch(version -> namedVersion(home).equals(Optional.of(version.location())))) {
            throw new TrinoException(
                    StandardErrorCode.INVALID_CATALOG_PROPERTY,
                    "The property " + property + " must be the name of a version's file in " + home.metadata());
        }
    }

    /** The table that has a name, or would have it, for a statement that changes it. */
    FolderTable toChange(String name) {
        if (namedVersions.containsKey(NAMED_VERSION + name)) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "This catalog names one version of the table " + name + ", which can only be read");
        }
        return named(name);
    }

    FolderTable named(String name) {
        return FolderTable.at(folder, folder.locate(name), pointers);
    }

    @Override
    protected Optional<Table> describe(Location location, Table.Builder table) {
        FolderTable found = FolderTable.at(folder, location, pointers);
        return namedVersion(found.home())
                .or(() -> {
                    TableStanding standing = found.look();
                    table.setParameter(LOSS, standing.loss());
                    return standing.current().map(VersionFile::location);
                })
                .map(version -> table.setParameter("table_type", "ICEBERG")
                        .setParameter("metadata_location", version.toString())
                        .build());
    }

    @Override
    protected boolean holdsTable(Location location) {
        return FolderTable.at(folder, location, pointers).exists();
    }

    TableMetadata currentVersion(SchemaTableName name) {
        Table table =
                getTable(name.getSchemaName(), name.getTableName()).orElseThrow(() -> new TableNotFoundException(name));
        return TableMetadataParser.read(
                Deletions.io(folder.files()), table.getParameters().get("metadata_location"));
    }

    /** A service gives the whole path of the file. */
    private Optional<Location> namedVersion(TableFolder home) {
        return Optional.ofNullable(namedVersions.get(NAMED_VERSION + home.name()))
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .filter(file -> !file.isEmpty())
                .map(home.metadata()::appendPath);
    }
}
