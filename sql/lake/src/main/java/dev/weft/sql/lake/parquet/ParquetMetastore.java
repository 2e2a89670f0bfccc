package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;
import static io.trino.metastore.Partitions.HIVE_DEFAULT_DYNAMIC_PARTITION;

import com.google.common.collect.Maps;
import dev.weft.sql.io.load.parquet.FileType;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.lake.folder.FolderMetastore;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.query.AttachedPins;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.metastore.Column;
import io.trino.metastore.HiveType;
import io.trino.metastore.Partition;
import io.trino.metastore.Partitions;
import io.trino.metastore.Table;
import io.trino.metastore.type.StructTypeInfo;
import io.trino.metastore.type.TypeInfo;
import io.trino.metastore.type.TypeInfoFactory;
import io.trino.metastore.type.TypeInfoUtils;
import io.trino.plugin.hive.util.HiveTypeTranslator;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarcharType;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes a folder of Parquet files as a Hive table: columns from the files' footers, and partitions from folders named {@code column=value}. */
final class ParquetMetastore extends FolderMetastore {
    /** The most files whose faults refuse a whole table. One in any other file fails only the statements that read it. */
    private static final int FOOTERS_MAX = 16;

    private static final Pattern WHOLE_NUMBER = Pattern.compile("0|-?[1-9]\\d{0,17}");
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

    private final Listings listings;
    private final FileColumns fileColumns;

    ParquetMetastore(LakeFolder folder, Listings listings) {
        super(folder);
        this.listings = listings;
        fileColumns = new FileColumns(folder);
    }

    @Override
    public List<String> getAllDatabases() {
        List<String> schemas = super.getAllDatabases();
        TableFiles.checkIsOutsideOtherFormats(folder);
        return schemas;
    }

    @Override
    protected Optional<Table> describe(Location location, Table.Builder table) {
        Optional<PinnedFolder> pinned = AttachedPins.current().map(pins -> pin(location, pins));
        TableListing listing = listings.of(location);
        if (listing.files().isEmpty()) {
            return Optional.empty();
        }
        TableFiles.checkIsOutsideOtherFormats(folder);
        return Optional.of(listings.marked(table)
                .setPartitionColumns(partitionColumns(listing))
                .setDataColumns(pinned.map(PinnedFolder::columns).orElseGet(() -> storedColumns(listing)))
                .build());
    }

    private PinnedFolder pin(Location location, AttachedPins.OfCatalog pins) {
        var name = new SchemaTableName(LakeFolder.SCHEMA, location.fileName());
        PinnedFolder pinned = pins.table(name, "", PinnedFolder.class, () -> {
            SortedMap<String, FileEntry> files = TableFiles.list(listings.manifests(), location);
            return PinnedFolder.of(
                    folder, files, files.isEmpty() ? List.of() : storedColumns(new TableListing(location, files)));
        });
        pinned.files().stream()
                .findFirst()
                .flatMap(file -> TableFiles.writeOf(file.path()))
                .ifPresent(write -> pins.identify(name, () -> write));
        listings.fix(location, () -> pinned.listing(folder, location, name, pins));
        return pinned;
    }

    private List<Column> storedColumns(TableListing listing) {
        List<Column> keys = partitionColumns(listing);
        Map<String, FileType> columns = dataColumns(new ArrayList<>(listing.files()));
        keys.forEach(key -> columns.remove(key.getName()));
        return columns.entrySet().stream()
                .map(own -> column(
                        own.getKey(),
                        hiveType(new ColumnMetadata(own.getKey(), own.getValue().type()))))
                .toList();
    }

    @Override
    protected boolean holdsTable(Location location) {
        return TableFiles.anyCommitted(listings.manifests(), location);
    }

    /** The connector does the filtering. */
    @Override
    public Optional<List<String>> getPartitionNamesByFilter(
            String schema, String table, List<String> columns, TupleDomain<String> filter) {
        return Optional.of(List.copyOf(listings.of(folder.locate(table)).partitionNames()));
    }

    @Override
    public Map<String, Optional<Partition>> getPartitionsByNames(Table table, List<String> names) {
        TableListing listing = listings.of(table);
        return Maps.toMap(
                names,
                name -> Optional.of(Partition.builder()
                        .setDatabaseName(table.getDatabaseName())
                        .setTableName(table.getTableName())
                        .setValues(Partitions.toPartitionValues(name))
                        .setColumns(table.getDataColumns())
                        .withStorage(storage -> storage.setStorageFormat(
                                        table.getStorage().getStorageFormat())
                                .setLocation(listing.locate(name).toString()))
                        .build()));
    }

    private static List<Column> partitionColumns(TableListing listing) {
        Set<String> partitions = listing.partitionNames();
        List<String> keys = keys(partitions.iterator().next());
        Set<List<String>> values = new HashSet<>();
        for (String partition : partitions) {
            if (!keys(partition).equals(keys) || !values.add(Partitions.toPartitionValues(partition))) {
                throw listing.disagreement(partition);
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
        return !values.isEmpty() && values.stream().allMatch(ParquetMetastore::isDate)
                ? HiveType.HIVE_DATE
                : HiveType.HIVE_STRING;
    }

    private static boolean isDate(String value) {
        try {
            return DATE.matcher(value).matches() && LocalDate.parse(value).getYear() > 0;
        } catch (DateTimeParseException _) {
            return false;
        }
    }

    /** The columns of the newest file, then of others spread over the table, and then those that only the rest have. Every file has a say in their types. */
    private Map<String, FileType> dataColumns(List<FileEntry> files) {
        files.sort(Comparator.comparing(FileEntry::lastModified)
                .thenComparing(entry -> entry.location().path()));
        int footers = Math.min(files.size(), FOOTERS_MAX);
        Map<String, FileType> columns = new LinkedHashMap<>();
        for (long index = footers - 1; index >= 0; index--) {
            FileEntry file = files.get((int) (index * (files.size() - 1) / Math.max(1, footers - 1)));
            Footers.with(folder, file, ForeignParquet::columns)
                    .forEach((name, own) -> columns.merge(
                            name,
                            own,
                            (known, _) -> known.unitedWith(own)
                                    .orElseThrow(() -> refusal("The column %s is %s in %s, but %s in a newer file"
                                            .formatted(
                                                    name,
                                                    own.displayName(),
                                                    file.location().fileName(),
                                                    known.displayName())))));
        }
        if (files.size() > footers) {
            fileColumns.forEach(files, (file, own) -> {
                own.readable()
                        .forEach((name, type) -> columns.merge(
                                name, type, (known, _) -> known.unitedWith(type).orElse(known)));
                if (!columns.keySet().containsAll(own.unreadable())) {
                    columns.putAll(
                            Footers.with(folder, file, footer -> footer.columns(name -> !columns.containsKey(name))));
                }
            });
        }
        return columns;
    }

    static HiveType hiveType(ColumnMetadata column) {
        if (column.getName().startsWith("$")) {
            throw refusal("A column in a folder of Parquet cannot be named " + column.getName());
        }
        return HiveType.fromTypeInfo(hiveType(column.getName(), column.getType()));
    }

    /** Hive sends a type to other nodes as text without quotes, so the names of a row's fields must survive that. */
    private static String fieldName(String column, RowType.Field field) {
        String name = field.getName().orElse("");
        if (!survivesAsText(name)) {
            throw refusal(("The column %s has a field named '%s', which a folder of Parquet cannot have;"
                            + " Iceberg and weft load can")
                    .formatted(column, name));
        }
        return name;
    }

    private static boolean survivesAsText(String field) {
        try {
            return TypeInfoUtils.getTypeInfoFromTypeString("struct<" + field + ":int>") instanceof StructTypeInfo row
                    && row.getAllStructFieldNames().equals(List.of(field));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static TypeInfo hiveType(String column, Type type) {
        return switch (type) {
            case ArrayType array -> TypeInfoFactory.getListTypeInfo(hiveType(column, array.getElementType()));
            case MapType map ->
                TypeInfoFactory.getMapTypeInfo(
                        hiveType(column, map.getKeyType()), hiveType(column, map.getValueType()));
            case RowType row ->
                TypeInfoFactory.getStructTypeInfo(
                        row.getFields().stream()
                                .map(field -> fieldName(column, field))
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
