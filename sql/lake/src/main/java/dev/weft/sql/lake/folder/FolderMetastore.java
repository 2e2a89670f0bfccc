package dev.weft.sql.lake.folder;

import io.trino.filesystem.Location;
import io.trino.metastore.Database;
import io.trino.metastore.HiveColumnStatistics;
import io.trino.metastore.HiveMetastore;
import io.trino.metastore.HivePrincipal;
import io.trino.metastore.HivePrivilegeInfo;
import io.trino.metastore.HivePrivilegeInfo.HivePrivilege;
import io.trino.metastore.HiveType;
import io.trino.metastore.Partition;
import io.trino.metastore.PartitionStatistics;
import io.trino.metastore.PartitionWithStatistics;
import io.trino.metastore.PrincipalPrivileges;
import io.trino.metastore.StatisticsUpdateMode;
import io.trino.metastore.Table;
import io.trino.metastore.TableInfo;
import io.trino.plugin.hive.HiveStorageFormat;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.function.LanguageFunction;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.security.RoleGrant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Gatherers;

/** Tells Trino's connectors what a metastore would, by looking at a folder. It has one schema, and keeps nothing of its own. */
public abstract class FolderMetastore implements HiveMetastore {
    protected final LakeFolder folder;

    protected FolderMetastore(LakeFolder folder) {
        this.folder = folder;
    }

    @Override
    public Optional<Database> getDatabase(String schema) {
        return Optional.of(schema)
                .filter(LakeFolder.SCHEMA::equals)
                .map(name -> Database.builder()
                        .setDatabaseName(name)
                        .setLocation(Optional.of(folder.root().toString()))
                        .setOwnerName(Optional.empty())
                        .setOwnerType(Optional.empty())
                        .build());
    }

    /** Returns the one schema. It also lists the folder, so that attaching one that cannot be reached fails. */
    @Override
    public List<String> getAllDatabases() {
        folder.tables();
        return List.of(LakeFolder.SCHEMA);
    }

    /** Leaves out the subfolders that hold no table, such as that of a write which is under way or has failed. */
    @Override
    public List<TableInfo> getTables(String schema) {
        return tablesIn(schema).entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        LakeFolder.READS_AT_ONCE,
                        subfolder -> Optional.of(subfolder.getKey()).filter(_ -> mayHoldTable(subfolder.getValue()))))
                .flatMap(Optional::stream)
                .map(name -> new TableInfo(new SchemaTableName(schema, name), TableInfo.ExtendedRelationType.TABLE))
                .toList();
    }

    @Override
    public Optional<Table> getTable(String schema, String name) {
        return Optional.ofNullable(tablesIn(schema).get(name)).flatMap(location -> {
            Table.Builder table = Table.builder()
                    .setDatabaseName(schema)
                    .setTableName(name)
                    .setOwner(Optional.empty())
                    .setTableType("EXTERNAL_TABLE");
            table.getStorageBuilder()
                    .setLocation(location.toString())
                    .setStorageFormat(HiveStorageFormat.PARQUET.toStorageFormat());
            return describe(location, table);
        });
    }

    /** Completes the description of the table in a subfolder, or returns nothing if there is none. */
    protected abstract Optional<Table> describe(Location location, Table.Builder table);

    /** Whether a subfolder has any file that makes a table. */
    protected abstract boolean holdsTable(Location location);

    /** A subfolder that cannot be listed counts as a table, so that whoever reads it is told what is wrong. */
    private boolean mayHoldTable(Location location) {
        try {
            return holdsTable(location);
        } catch (TrinoException _) {
            return true;
        }
    }

    private Map<String, Location> tablesIn(String schema) {
        return schema.equals(LakeFolder.SCHEMA) ? folder.tables() : Map.of();
    }

    public static TrinoException unsupported() {
        return new TrinoException(
                StandardErrorCode.NOT_SUPPORTED, "A catalog that is attached by its location cannot do this");
    }

    @Override
    public Map<String, HiveColumnStatistics> getTableColumnStatistics(
            String databaseName, String tableName, Set<String> columnNames) {
        return Map.of();
    }

    @Override
    public Map<String, Map<String, HiveColumnStatistics>> getPartitionColumnStatistics(
            String databaseName, String tableName, Set<String> partitionNames, Set<String> columnNames) {
        return Map.of();
    }

    @Override
    public void updateTableStatistics(
            String databaseName,
            String tableName,
            OptionalLong acidWriteId,
            StatisticsUpdateMode mode,
            PartitionStatistics statisticsUpdate) {
        throw unsupported();
    }

    @Override
    public void updatePartitionStatistics(
            Table table, StatisticsUpdateMode mode, Map<String, PartitionStatistics> partitionUpdates) {
        throw unsupported();
    }

    @Override
    public List<String> getTableNamesWithParameters(
            String databaseName, String parameterKey, Set<String> parameterValues) {
        return List.of();
    }

    @Override
    public void createDatabase(Database database) {
        throw unsupported();
    }

    @Override
    public void dropDatabase(String databaseName, boolean deleteData) {
        throw unsupported();
    }

    @Override
    public void renameDatabase(String databaseName, String newDatabaseName) {
        throw unsupported();
    }

    @Override
    public void setDatabaseOwner(String databaseName, HivePrincipal principal) {
        throw unsupported();
    }

    @Override
    public void createTable(Table table, PrincipalPrivileges principalPrivileges) {
        throw unsupported();
    }

    @Override
    public void dropTable(String databaseName, String tableName, boolean deleteData) {
        throw unsupported();
    }

    @Override
    public void replaceTable(
            String databaseName,
            String tableName,
            Table newTable,
            PrincipalPrivileges principalPrivileges,
            Map<String, String> environmentContext) {
        throw unsupported();
    }

    @Override
    public void renameTable(String databaseName, String tableName, String newDatabaseName, String newTableName) {
        throw unsupported();
    }

    @Override
    public void commentTable(String databaseName, String tableName, Optional<String> comment) {
        throw unsupported();
    }

    @Override
    public void setTableOwner(String databaseName, String tableName, HivePrincipal principal) {
        throw unsupported();
    }

    @Override
    public void commentColumn(String databaseName, String tableName, String columnName, Optional<String> comment) {
        throw unsupported();
    }

    @Override
    public void addColumn(
            String databaseName, String tableName, String columnName, HiveType columnType, String columnComment) {
        throw unsupported();
    }

    @Override
    public void renameColumn(String databaseName, String tableName, String oldColumnName, String newColumnName) {
        throw unsupported();
    }

    @Override
    public void dropColumn(String databaseName, String tableName, String columnName) {
        throw unsupported();
    }

    @Override
    public Optional<Partition> getPartition(Table table, List<String> partitionValues) {
        return Optional.empty();
    }

    @Override
    public Optional<List<String>> getPartitionNamesByFilter(
            String databaseName, String tableName, List<String> columnNames, TupleDomain<String> partitionKeysFilter) {
        return Optional.empty();
    }

    @Override
    public Map<String, Optional<Partition>> getPartitionsByNames(Table table, List<String> partitionNames) {
        return Map.of();
    }

    @Override
    public void addPartitions(String databaseName, String tableName, List<PartitionWithStatistics> partitions) {
        throw unsupported();
    }

    @Override
    public void dropPartition(String databaseName, String tableName, List<String> parts, boolean deleteData) {
        throw unsupported();
    }

    @Override
    public void alterPartition(String databaseName, String tableName, PartitionWithStatistics partition) {
        throw unsupported();
    }

    @Override
    public void createRole(String role, String grantor) {
        throw unsupported();
    }

    @Override
    public void dropRole(String role) {
        throw unsupported();
    }

    @Override
    public Set<String> listRoles() {
        return Set.of();
    }

    @Override
    public void grantRoles(Set<String> roles, Set<HivePrincipal> grantees, boolean adminOption, HivePrincipal grantor) {
        throw unsupported();
    }

    @Override
    public void revokeRoles(
            Set<String> roles, Set<HivePrincipal> grantees, boolean adminOption, HivePrincipal grantor) {
        throw unsupported();
    }

    @Override
    public Set<RoleGrant> listRoleGrants(HivePrincipal principal) {
        return Set.of();
    }

    @Override
    public void grantTablePrivileges(
            String databaseName,
            String tableName,
            String tableOwner,
            HivePrincipal grantee,
            HivePrincipal grantor,
            Set<HivePrivilege> privileges,
            boolean grantOption) {
        throw unsupported();
    }

    @Override
    public void revokeTablePrivileges(
            String databaseName,
            String tableName,
            String tableOwner,
            HivePrincipal grantee,
            HivePrincipal grantor,
            Set<HivePrivilege> privileges,
            boolean grantOption) {
        throw unsupported();
    }

    @Override
    public Set<HivePrivilegeInfo> listTablePrivileges(
            String databaseName, String tableName, Optional<String> tableOwner, Optional<HivePrincipal> principal) {
        return Set.of();
    }

    @Override
    public boolean functionExists(String databaseName, String functionName, String signatureToken) {
        return false;
    }

    @Override
    public Collection<LanguageFunction> getAllFunctions(String databaseName) {
        return List.of();
    }

    @Override
    public Collection<LanguageFunction> getFunctions(String databaseName, String functionName) {
        return List.of();
    }

    @Override
    public void createFunction(String databaseName, String functionName, LanguageFunction function) {
        throw unsupported();
    }

    @Override
    public void replaceFunction(String databaseName, String functionName, LanguageFunction function) {
        throw unsupported();
    }

    @Override
    public void dropFunction(String databaseName, String functionName, String signatureToken) {
        throw unsupported();
    }
}
