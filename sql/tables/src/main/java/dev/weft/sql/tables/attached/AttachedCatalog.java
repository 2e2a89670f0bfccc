package dev.weft.sql.tables.attached;

import dev.weft.cluster.catalog.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tables that live outside Weft, under one name.
 *
 * @param connector {@code iceberg} or {@code parquet}
 * @param properties as the administrator gave them, except that the credentials among them are encrypted
 */
public record AttachedCatalog(int format, String name, String connector, Map<String, String> properties) {
    /** The properties of a table in such a catalog that choose where its files go. */
    public static final Set<String> PLACES = Set.of("location", "data_location");

    /** The properties that say where a catalog is. Stored models depend on this list. */
    private static final List<String> ADDRESSES = List.of(
            "location",
            "s3.endpoint",
            "iceberg.catalog.type",
            "iceberg.rest-catalog.uri",
            "iceberg.rest-catalog.prefix",
            "iceberg.rest-catalog.warehouse",
            "hive.metastore.uri",
            "hive.metastore.thrift.catalog-name",
            "hive.metastore.glue.region",
            "hive.metastore.glue.catalogid",
            "hive.metastore.glue.endpoint-url");

    private static final String PREFIX = "attached/";
    private static final int FORMAT = 1;

    public AttachedCatalog {
        properties = Map.copyOf(properties);
    }

    public static AttachedCatalog of(String name, String connector, Map<String, String> properties) {
        return new AttachedCatalog(FORMAT, name, connector, properties);
    }

    /** Says where its tables are, and is the same under any name and with any credentials. */
    public String place() {
        return connector
                + ADDRESSES.stream()
                        .map(name -> properties
                                .getOrDefault(name, "")
                                .replaceFirst("^file:", "")
                                .replaceFirst("^s3[an]:", "s3:")
                                .replaceAll("/+(\\.?/+)*", "/")
                                .replaceFirst("/\\.?$", ""))
                        .toList();
    }

    public static String key(String name) {
        return PREFIX + name;
    }

    /** The name of the catalog that is recorded under a key, if one is. */
    public static Optional<String> nameOf(String key) {
        return key.startsWith(PREFIX) ? Optional.of(key.substring(PREFIX.length())) : Optional.empty();
    }

    public static Optional<AttachedCatalog> find(Snapshot snapshot, String name) {
        return snapshot.get(key(name), AttachedCatalog.class);
    }

    public static List<AttachedCatalog> all(Snapshot snapshot) {
        return snapshot.scan(PREFIX, AttachedCatalog.class);
    }
}
