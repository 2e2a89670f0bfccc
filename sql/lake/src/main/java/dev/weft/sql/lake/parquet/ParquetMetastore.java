package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;
import static io.trino.metastore.Partitions.HIVE_DEFAULT_DYNAMIC_PARTITION;

import com.google.common.collect.Maps;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.lake.folder.FolderMetastore;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoInput;
import io.trino.metastore.Column;
import io.trino.metastore.HiveType;
import io.trino.metastore.Partition;
import io.trino.metastore.Partitions;
import io.trino.metastore.Table;
import io.trino.metastore.type.TypeInfo;
import io.trino.metastore.type.TypeInfoFactory;
import io.trino.parquet.ParquetCorruptionException;
import io.trino.plugin.hive.util.HiveTypeTranslator;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarcharType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes a folder of Parquet files as a Hive table: columns from the files' footers, and partitions from folders named {@code column=value}. */
final class ParquetMetastore extends FolderMetastore {
    /** The most files whose footers are read. Reading all those of a large table would take minutes for each statement. */
    private static final int FOOTERS_MAX = 16;

    private static final Pattern WHOLE_NUMBER = Pattern.compile("0|-?[1-9]\\d{0,17}");
    private static final Pattern DATE = Pattern.compile("\\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\\d|3[01])");

    ParquetMetastore(LakeFolder folder) {
        super(folder);
    }

    @Override
    protected Optional<Table> describe(Location location, Table.Builder table) {
        List<FileEntry> files = new ArrayList<>();
        Set<String> partitions = new TreeSet<>();
        TableFiles.walk(folder, location, (path, entry) -> {
            files.add(entry);
            partitions.add(partitionOf(path));
        });
        if (files.isEmpty()) {
            return Optional.empty();
        }
        List<Column> keys = partitionColumns(location, partitions);
        Map<String, HiveType> columns = dataColumns(files);
        keys.forEach(key -> columns.remove(key.getName()));
        columns.forEach((name, type) -> table.addDataColumn(column(name, type)));
        return Optional.of(table.setPartitionColumns(keys).build());
    }

    @Override
    protected boolean holdsTable(Location location) {
        return TableFiles.anyCommitted(folder, location);
    }

    /** A partition's name is its path, exactly as it is spelt. The connector does the filtering. */
    @Override
    public Optional<List<String>> getPartitionNamesByFilter(
            String schema, String table, List<String> columns, TupleDomain<String> filter) {
        Set<String> partitions = new TreeSet<>();
        TableFiles.walk(folder, folder.locate(table), (path, _) -> partitions.add(partitionOf(path)));
        return Optional.of(List.copyOf(partitions));
    }

    @Override
    public Map<String, Optional<Partition>> getPartitionsByNames(Table table, List<String> names) {
        return Maps.toMap(
                names,
                name -> Optional.of(Partition.builder()
                        .setDatabaseName(table.getDatabaseName())
                        .setTableName(table.getTableName())
                        .setValues(Partitions.toPartitionValues(name))
                        .setColumns(table.getDataColumns())
                        .withStorage(storage -> storage.setStorageFormat(
                                        table.getStorage().getStorageFormat())
                                .setLocation(table.getStorage().getLocation() + "/" + name))
                        .build()));
    }

    /** The folders at the start of a file's path that are named for a column. */
    private static String partitionOf(String path) {
        List<String> folders = List.of(path.split("/"));
        folders = folders.subList(0, folders.size() - 1);
        List<String> named =
                folders.stream().takeWhile(name -> name.indexOf('=') > 0).toList();
        if (folders.stream().skip(named.size()).anyMatch(name -> name.indexOf('=') > 0)) {
            throw refusal("The partition of " + path
                    + " is below a plain folder; attach the folder above the partitions' parent");
        }
        return String.join("/", named);
    }

    private static List<Column> partitionColumns(Location table, Set<String> partitions) {
        List<String> keys = keys(partitions.iterator().next());
        Set<List<String>> values = new HashSet<>();
        for (String partition : partitions) {
            if (!keys(partition).equals(keys) || !values.add(Partitions.toPartitionValues(partition))) {
                throw refusal("The folders in " + table + " do not agree on its partitions: see '" + partition + "'");
            }
        }
        return IntStream.range(0, keys.size())
                .mapToObj(index -> column(
                        keys.get(index),
                        partitionType(values.stream()
                                .map(row -> row.get(index))
                                .filter(value -> !value.equals(HIVE_DEFAULT_DYNAMIC_PARTITION))
                                .toList())))
                .toList();
    }

    private static List<String> keys(String partition) {
        return Stream.of(partition.split("/"))
                .filter(name -> !name.isEmpty())
                .map(name -> Partitions.unescapePathName(name.substring(0, name.indexOf('=')))
                        .toLowerCase(Locale.ROOT))
                .toList();
    }

    private static HiveType partitionType(List<String> values) {
        if (!values.isEmpty() && values.stream().allMatch(WHOLE_NUMBER.asMatchPredicate())) {
            return HiveType.HIVE_LONG;
        }
        return !values.isEmpty() && values.stream().allMatch(DATE.asMatchPredicate())
                ? HiveType.HIVE_DATE
                : HiveType.HIVE_STRING;
    }

    /** The columns of the newest file, and of others spread over the table, since columns may have been added over time. */
    private Map<String, HiveType> dataColumns(List<FileEntry> files) {
        files.sort(Comparator.comparing(FileEntry::lastModified)
                .thenComparing(entry -> entry.location().path()));
        int footers = Math.min(files.size(), FOOTERS_MAX);
        Map<String, HiveType> columns = new LinkedHashMap<>();
        for (long index = footers - 1; index >= 0; index--) {
            FileEntry file = files.get((int) (index * (files.size() - 1) / Math.max(1, footers - 1)));
            Set<String> names = new HashSet<>();
            for (ColumnMetadata column : footer(file)) {
                HiveType type = HiveType.fromTypeInfo(hiveType(column.getName(), column.getType()));
                HiveType known = columns.putIfAbsent(column.getName(), type);
                if (!names.add(column.getName())) {
                    throw refusal(file.location().fileName() + " has two columns named " + column.getName());
                }
                if (known != null && !known.equals(type)) {
                    throw refusal("The column %s is %s in %s, but %s in a newer file"
                            .formatted(column.getName(), type, file.location().fileName(), known));
                }
            }
        }
        return columns;
    }

    private List<ColumnMetadata> footer(FileEntry file) {
        return folder.reach(() -> {
            try (TrinoInput input =
                    folder.files().newInputFile(file.location(), file.length()).newInput()) {
                ForeignParquet.Bytes bytes =
                        (position, into) -> input.readFully(position, into.array(), into.position(), into.remaining());
                return new ForeignParquet(file.location().fileName(), file.length(), bytes).columns();
            } catch (IllegalArgumentException | ParquetCorruptionException e) {
                throw refusal(file.location().path() + " cannot be read as Parquet: " + e.getMessage());
            }
        });
    }

    static TypeInfo hiveType(String column, Type type) {
        return switch (type) {
            case ArrayType array -> TypeInfoFactory.getListTypeInfo(hiveType(column, array.getElementType()));
            case MapType map ->
                TypeInfoFactory.getMapTypeInfo(
                        hiveType(column, map.getKeyType()), hiveType(column, map.getValueType()));
            case RowType row ->
                TypeInfoFactory.getStructTypeInfo(
                        row.getFields().stream()
                                .map(field -> field.getName().orElseThrow())
                                .toList(),
                        row.getFields().stream()
                                .map(field -> hiveType(column, field.getType()))
                                .toList());
            case TimestampWithTimeZoneType _ -> HiveType.HIVE_TIMESTAMPLOCALTZ.getTypeInfo();
            case VarcharType _ -> HiveType.HIVE_STRING.getTypeInfo();
            case TimeType _, UuidType _ ->
                throw refusal(
                        "The column %s is of the type %s, which a folder of Parquet cannot have; Iceberg and weft load can"
                                .formatted(column, type.getBaseName()));
            default -> HiveTypeTranslator.toHiveType(type).getTypeInfo();
        };
    }

    private static Column column(String name, HiveType type) {
        return new Column(name, type, Optional.empty(), Map.of());
    }
}
